# A long `put` reverts an edit that a later `put` of the same file has stored

Status: fixed. Rank 2. Promises: F4.

**Found by** an independent model-run test of the clients.

**Symptom.** While `put notes` uploads a large file, the user edits `notes/plan.md` again and stores it with a second
`put`, which exits 0. When the first ends, the bucket has the earlier edit under the name, and the later one is a
conflict copy.

**Cause.** The put state is locked only while it is loaded or saved (`StateFile::load_put_state`, vault
`files/tree/store.rs`), and a commit is pending only from `commit_plan` on. The second `put` neither waits for the first
nor cancels it, and the first does not notice that the base has changed.

**Fix.** Before its commit, a `put` skips each file that has changed since its scan and that another command of the
profile has stored since. It exits 1. If the later command starts and ends while the record of the earlier one is in
flight, the later edit still becomes a conflict copy.

**Failed attempts.** Rejected: locking the put state for a whole `put`, which would make a note wait for any large
upload.

**Cost.** One read of the cache's index per commit.

**Test.** `overlap::long_put_does_not_revert_a_later_put_of_one_file`.
