# Deleting a bucket yielded verdicts against honest providers

Status: fixed. Rank 3. Promises: E7.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** The owner disputed the receipts that its deletion had cut off.

**Cause.** Disputes ignored the closure.

**Fix.** A closure within the receipt's deadline dismisses the dispute.

**Failed attempts.** Rejected: accepting any closure lets it erase an earlier lapse.

**Cost.** Version 3 of the rules.

**Test.** `deletion_of_the_bucket_dismisses_a_dispute_only_within_the_deadline`.
