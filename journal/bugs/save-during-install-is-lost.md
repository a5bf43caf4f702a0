# A save just before `sync` replaced or removed the file was destroyed

Status: fixed. Rank 1. Promises: F4, F5, F6.

**Found by** an independent model-run test of the file commands.

**Symptom.** Of 500 atomic saves that were timed against a running `sync`, up to 21 existed nowhere afterwards.

**Cause.** `sync` and `get` hashed a file and then renamed over it or unlinked it. Both calls destroy whatever has the
name by then.

**Fix.** `local/displace.rs` moves the file first, with `RENAME_EXCHANGE` or to a reserved name, and hashes it there. A
changed file gets its name back. An unchanged one is unlinked only if the catalog can restore its contents, and
otherwise moves to `.bucketlog-kept`. That check reads no base, so a wrong base can no longer destroy contents. A
manifest in the staging directory lets any later pass finish an interrupted exchange.

**Failed attempts.** Moving removed files into the staging directory was rejected, because a full disk could then never
be freed. Conflict copies for unrestorable files would upload what `rm` deleted. The first recovery for file systems
without the flag left a conflict copy of the old version after a kill between `link` and `unlink`.

**Cost.** A replaced or removed file is read once more, and a batch with replacements takes two more flushes. `rm` and
`gc --keep` leave plaintext in `.bucketlog-kept` on devices that had the file. On NFS, a replaced name is absent while
its file is hashed. Writes through a descriptor after the second hash are still lost.

**Test.** `save_before_any_disk_step_survives_also_a_later_kill` loses the save without the second hash.
`file_is_kept_after_a_kill_at_any_disk_step_exactly_if_its_version_is_discarded` finds no kept file without the check of
the catalog.
