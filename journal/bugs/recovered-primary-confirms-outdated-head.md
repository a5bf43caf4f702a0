# A primary that recovered during a salvage or an import confirmed its outdated checkpoint

Status: fixed. Rank 2. Promises: X4.

**Found by** reading the code.

**Symptom.** A recovering primary states its checkpoint, and completes its recovery within the next 10 s. `export --salvage` then reports no missing entry, and
the check of an import accepts an archive that lacks a saved write.

**Cause.** Both asked only whether `find_intact_checkpoint` had a result, and went on with the checkpoint from before the recovery.

**Fix.** `is_intact_head` requires that the intact primary is not ahead of that checkpoint. The command exits 4 or 1, and its repetition reads the recovered copy.

**Failed attempts.** Rejected in design: adding the later checkpoint to the known saved rounds. The proposals that follow it would stay unread, and one may be saved.

**Test.** `primary_that_recovers_after_stating_its_checkpoint_does_not_confirm_that_checkpoint` failed without the fix, for both commands.
