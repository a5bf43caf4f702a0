# On NFS, a recursive `touch` after a killed download can remove the file everywhere

Status: fixed. Rank 2. Promises: F4, F14.

**Found by** one failure of `recursive_change_after_a_kill_removes_no_staged_file` on a loaded machine.

**Symptom.** `sync` is killed just before it links a staged file, and the user runs `touch` on all files, hidden ones included. Rarely, the
next `sync` removes that file from the bucket.

**Cause.** `was_linked` (vault `files/local/link.rs`) assumed that `touch` leaves a file's change and modification times equal. Presumably
the kernel read its clock twice, with a tick in between. The file then looked linked and deleted.

**Fix.** The file's modification time must precede the marker's creation.

**Failed attempts.** None.

**Cost.** A file with a future time that is deleted right after such a kill is downloaded again.

**Test.** `displacement::touch_that_sets_a_later_change_time_removes_no_staged_file`.
