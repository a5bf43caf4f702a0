# A migration ends a continuing primary's recovery period early

Status: open. Rank 3. Promises: E7.

**Found by** an independent model-run test of the providers.

**Symptom.** A bucket migrates to a set that keeps a primary still recovering from a disk loss. An `audit` then exits 3 and gives
that honest provider `uncommitted` verdicts, with no loss of stake.

**Cause.** `BucketInfo::set_role` stores the current incarnation for the incomplete log. `list_recovering_buckets` then omits the
bucket, and `maintain_recovery` sends `FinishRecovery`.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/migration-ends-disk-recovery.py).
