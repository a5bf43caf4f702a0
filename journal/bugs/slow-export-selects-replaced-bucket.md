# After a delay of 3 s, `export` archives the replaced bucket and exits 0

Status: fixed. Rank 2. Promises: X10, decision 3.

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** A backup device runs its first `export` since another device's import, and the network does not answer for the first 4 s. The command exits 0 with
`is_fresh` true, but the archive is of the replaced bucket and lacks every write since the import. A warning goes to stderr, and the profile is not switched, so on a link that
is always this slow every backup repeats it. Not run on d96856e.

**Cause.** `open_selected_session` in `bucketlog/src/commands/switch.rs` gives the lookup 2.3 s whatever `--timeout` is, and takes a timeout for "no successor". `export_bucket` in
`commands/archive.rs` then learns of the successor, but only calls `warn_if_replaced`, also for a profile that is not pinned.

**Fix.** An ordinary export needs a majority anyway, so it now requires an answer about the successor. A salvage, `audit` and `prove` wait until the primaries or the ledger answer, or the request times out.

**Failed attempts.** None.

**Cost.** Without a majority and without the ledger, those three wait for `--timeout` instead of 2.3 s.

**Test.** `export_after_a_delay_archives_the_successor` failed without the fix.
