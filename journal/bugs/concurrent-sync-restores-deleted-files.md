# A `sync` that waits for another one downloads the files that the user deleted

Status: fixed. Rank 2. Promises: F4.

**Found by** an independent model-run test of the clients.

**Symptom.** The user deletes a file, and two `sync`s of the directory overlap. The first removes it from the bucket.
The second downloads it again. Both exit 0. A third `sync` removes it locally.

**Cause.** `SyncSession::run_pass` refreshes the catalog before `Pass::start` (vault `files/tree/pass.rs`) waits for the
state's lock. `Pass::start` refreshes again only if the first unsynced version exceeds the catalog's size. A commit with
only removals does not raise it (`SyncedTree::set_base(None)`), so the second pass sees a current file without a base.

**Fix.** Once it has the lock, a pass brings its catalog up to the cache, which every replay of the profile updates.

**Failed attempts.** None.

**Cost.** One read of the cache's index per pass.

**Test.** `overlap::second_sync_does_not_download_what_the_first_has_removed`.
