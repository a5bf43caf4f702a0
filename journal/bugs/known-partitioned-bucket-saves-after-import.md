# A partitioned bucket confirmed writes after its import, and they were dropped silently

An independent model-run test found this. A partition separated the primaries and a laptop from the ledger and a desktop. The desktop ran `import --roll-back`, and the laptop then saved a file. After the partition the laptop switched to the new bucket, which lacked the file.

**Cause.** An import that reaches no majority fences the bucket only on the ledger, and primaries save without the ledger. Nothing compared the two buckets when a device switched.

**Options.**

| Option | Outcome |
|---|---|
| A lease from the ledger, without which primaries refuse writes | Rejected on paper. Every bucket would stop in a ledger outage, which the guarantees exclude. |
| The import waits for the primaries | Impossible: it cannot tell lost primaries from partitioned ones, and a restore exists for the lost ones. |
| Copy everything that the import left out | Rejected: it undoes `--roll-back`. |
| **Each device copies its own writes that follow the ledger's fence** | Chosen. A write has one writer, so it is copied once, and that device can convert the fence's time to its own clock. |

**Fix.** `copy_late_writes` runs before a profile leaves a bucket. If the old log has no fence, it applies the device's later changes to the current vault, and likewise in each of the owner's shared folders. They replace only contents that the path had in the old bucket, and otherwise cause a conflict copy.
If the copy fails, or the device has appended a raw entry, whose sequence number cannot be kept, the profile stays and the command names the writes. If the old bucket does not answer, the cached catalog still shows the device's files.
The first version took raw entries for file entries, because both have the same envelope.

**Guests, members and sessions** did not run that check at first, and the first two cannot read a replaced bucket.

| Option | Outcome |
|---|---|
| The owner copies the late writes of others. | Rejected: the importing device has left the bucket already, and a guest that was revoked in the new bucket could still write to it. |
| Primaries let a key read its own entries in a replaced bucket. | Rejected: a member's devices share one key, and a revocation does not reach that bucket. A stolen device would read again. |
| **The writer copies from its cache.** | Chosen. The cache has its changes, and the contents of files of up to 64 KiB. |

`Vault::copy_late_changes` runs when a guest's profile or a session leaves a bucket, and when any device opens a shared folder in a new bucket. Another of the user's devices may have recorded that bucket,
so each device lists the folder's buckets that it has opened. It records the log size that it has handled, so a copy that was removed does not return. What it cannot copy is named once, by the error `LateWrites`.
The first version overlooked that such an import keeps no grant. A guest's profile now stays, and names its files, until the owner has repeated the grant. A member copies once the folder is shared again.

**Writes that the cached catalog does not show, or shows in part.** The same test found these.

| Late write | What happened | Fix |
|---|---|---|
| A guest's raw `append` | It has no version, so it was neither copied nor named. | The guest records its last 256 sequence numbers and times. Its profile stays, and names the late ones, until `switch` or `join`. |
| An `rm` that deletes history | Its collection drops the name, with the same result. | The device records the hashes of its last 256 deleted paths, encrypted, and names those that the new bucket has. It does not repeat the deletion, which could destroy another device's later work. |
| A `put` of several small files | They are in a pack, which was not cached, so they were only named. | A guest or member caches the first 8 packs of an upload that have a chunk of up to 64 KiB. |
| A rename, and a large edit of the destination | Only the removal was copied, so the file had no path. | No removal is copied unless all paths are. The removals are named then. |

**Cost.** A switch takes one more request, and 2 to 10 s more if the old bucket is lost. Opening a shared folder reads one more item of the cache.
A guest's `append` and any permanent deletion write one unsynced value of up to 14 kB, `own-blobs-` or `own-deletions-`, which earlier releases ignore. An upload of a guest or member writes up to 8 MiB to the cache.

**Not fixed.** A guest or member must store a late file of over 64 KiB again, after it was named. The options above that let it read the old bucket are unsafe, and a cache of every upload would need as much space as the uploads.
A device that never returns leaves its writes in the old bucket, where the owner can read them. Without a lease, no design avoids that.

**Tests.** `device_keeps_the_writes_that_a_partitioned_bucket_saved_after_its_import`, `guests_members_and_sessions_keep_the_writes_that_a_partitioned_bucket_saved_after_its_import`,
`late_append_of_a_guest_is_reported` and `guest_copies_small_late_files_and_names_its_other_late_changes`. `large_late_file_of_a_guest_is_copied` is an expected failure.
