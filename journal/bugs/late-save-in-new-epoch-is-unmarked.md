# A late save is not marked if the bucket moves while the dispute is open

Status: open. Rank 4. Promises: E3.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** A receipt is disputed, the bucket migrates, and the new primaries save the entry before the verdict. The evidence has `is_saved_late: false`.

**Cause.** Only the primaries of the receipt's epoch and of the dispute's opening get the dispute, and may answer it.

**Fix.** None was attempted. The ledger would have to announce the dispute and its end to a third set of primaries, and a record's audience holds two.

**Test.** [An expected failure](../../tests/known-bugs/4-rules/late-save-in-new-epoch-is-unmarked.py).
