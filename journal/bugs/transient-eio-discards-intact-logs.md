# A short period of `EIO` made ledger nodes discard intact logs

Status: fixed. Rank 1. Promises: L5, L1, L4.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** After 3 s of failed reads, all five nodes moved their files to `corrupt/`. `ledger resume --accept-data-loss` then
started an empty ledger and deleted them.

**Cause.** One failed read, made while the disk was still down, decided that the files were corrupt. Catching up deleted
`corrupt/` even when it had copied nothing.

**Fix.** A node with unreadable files reports them as lost, and sets them aside only once a barrier or a survey shows that the
ledger can continue without them. Until then it reopens them every few seconds. An accepted loss renames `corrupt/`, and only an
operator deletes that.

**Failed attempts.** None. Diagnosing after a successful test write was rejected, because it fails when only reads fail.

**Cost.** Disk space for `corrupt-*/` after an accepted loss.

**Test.** `nodes_resume_with_their_logs_after_reads_failed_on_all_of_them` times out without the fix, and
`accepted_loss_keeps_the_files_that_were_set_aside` finds the segment deleted.
