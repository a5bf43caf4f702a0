# A primary that knew of missing rounds served a revoked reader

Status: fixed. Rank 4. Promises: A2.

**Found by** an independent model's reading of the read service.

**Symptom.** A primary that missed the round with a revocation kept serving that reader the earlier entries, although the ledger had told it of the round.

**Cause.** A plain read was checked against the stored policy alone.

**Fix.** While the stored state has a later decision or checkpoint, a read by anyone but the owner waits for those rounds. A primary that
does not know that it lags still serves the earlier entries.

**Failed attempts.** None.

**Cost.** A guest cannot read from such a primary until it has caught up, and gets `CatchingUp` after 2 s. In a bucket that halted on a decided
round, only the owner can read.

**Test.** `primary_that_knows_of_a_missing_round_serves_only_the_owner`.
