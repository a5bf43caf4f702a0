# A repeated `rm` exited 0 and left the shared folder to its members

Status: fixed. Rank 2. An independent model-run test found it, as a regression of [the new order of `rm`](rm-deletes-folder-that-has-just-moved.md).

**Symptom.** `rm` of a shared folder is killed before it deletes the bucket. The owner moves or removes the empty directory, and repeats `rm`. The members kept the folder. A `mv` of that directory during a paused `rm` exited 0.

**Cause.** Only the current directory at the folder's path showed the interrupted deletion.

**Fix.** That directory's version shows it, which stays in the history until the deletion's last record discards it. Each `rm` and `gc --keep` in the vault first deletes such buckets, as does `rm --keep-history` of the directory. `mv` refuses the directory while the bucket exists.

**Cost.** While a deletion is unfinished, those commands need the ledger. `mv` and `rm --keep-history` of a directory at a deleted folder's path load the history.

**Test.** `shares::interrupted_deletion_of_a_folder_is_finished_wherever_its_directory_has_gone`. It was written after the fix, and the finder's scripts showed the bug.
