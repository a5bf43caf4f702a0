# On NFS, a file that is deleted right after a killed download returns

Status: fixed. Rank 4. Promises: F4.

**Found by** the file simulation, in 7 of 5,000 seeds.

**Symptom.** `sync` is killed after it has linked a new file, and before it unlinks the staged name. The user deletes
that file before the next `sync`, which downloads it again.

**Cause.** Without `RENAME_NOREPLACE`, no single system call both takes an unused name and removes the staged one. After
the deletion, the disk is as if the link had never been made.

**Fix.** An empty marker file is created beside the staged file just before the link. The file was installed if its link
count or change time exceeds the marker's, and the marker itself is unchanged, which rules out a recursive `chmod`,
`touch` or copy (`local/link.rs`). It has run only on a simulated file system without rename flags, not on NFS.

**Failed attempts.** Rejected: a check followed by a plain rename, which destroys a file that is saved between the two;
and the staged file's change time alone, which `chmod -R` also sets.

**Cost.** One more file creation and removal per download on such a file system.

**Test.** `displacement::file_that_is_linked_before_a_kill_stays_deleted` and
`displacement::recursive_change_after_a_kill_removes_no_staged_file`.
