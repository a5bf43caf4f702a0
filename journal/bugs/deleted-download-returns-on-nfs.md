# On NFS, a file that is deleted right after a killed download returns

Status: open. Rank 4. Promises: F4.

**Found by** the file simulation, in 7 of 5,000 seeds.

**Symptom.** `sync` is killed after it has linked a new file, and before it unlinks the staged name. The user deletes
that file before the next `sync`, which downloads it again.

**Cause.** Without `RENAME_NOREPLACE`, no single system call both takes an unused name and removes the staged one. After
the deletion, the disk is as if the link had never been made.

**Fix.** None.

**Failed attempts.** Rejected: a check followed by a plain rename, which destroys a file that is saved between the two;
and the staged file's change time, which `chmod -R` also sets, so that a file that never arrived would be removed from
the bucket.

**Cost.** None.

**Test.** `displacement::file_that_is_linked_before_a_kill_stays_deleted`, an expected failure.
