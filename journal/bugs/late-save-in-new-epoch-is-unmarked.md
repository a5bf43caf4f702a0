# A late save is not marked if the bucket moves while the dispute is open

Status: fixed. Rank 4. Promises: E3.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** A receipt is disputed, the bucket migrates, and the new primaries save the entry before the verdict. The evidence has `is_saved_late:
false`.

**Cause.** Only the primaries of the receipt's epoch and of the dispute's opening got the dispute.

**Fix.** When the verdict is due, the ledger sends the dispute to the primaries that have joined since, and waits 10 s for them.

**Failed attempts.** None.

**Cost.** Such a verdict comes 10 s later, and has up to three more records. It is postponed in this way only once, so migrations cannot prevent it.

**Test.** `primaries_that_join_during_a_dispute_get_it_once_and_can_answer`, on the state machine. The bug's script passed on real processes after
the fix. It is not kept as a test, because its migration and save must fall within the dispute's deadline.
