# A quota that was raised just before a receipt dismisses its dispute

Status: fixed. Rank 2. Promises: B6, E1.

**Found by** the developer of [the first fix](raised-quota-dismisses-dispute.md).

**Symptom.** The owner of a nearly full bucket raises the quota, and a receipt of the next minute lapses. Its dispute is dismissed, without evidence.

**Cause.** A primary's feed may lag, so the ledger applied the limits of 60 s before the receipt.

**Fix.** Only the limits at the receipt's time dismiss a dispute. If only earlier ones had no room, the verdict is `lost_proof`, which blames nobody.

**Failed attempts.** Rejected without being built: requiring a timely anchor of the checkpoint. A leader that was cut off has none, and a later
revocation dismisses a dispute too.

**Cost.** None.

**Test.** `quota_that_was_raised_before_the_receipt_yields_evidence_without_blame`, on the state machine.
