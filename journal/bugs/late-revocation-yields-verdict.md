# A revocation over 256 rounds after a receipt did not dismiss its dispute

Status: fixed. Rank 3. Promises: E7.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** The honest leader got a verdict.

**Cause.** Providers searched 256 rounds.

**Fix.** They search 65,536 if the current policy excludes the writer.

**Failed attempts.** None.

**Cost.** More reads for such a dispute.

**Test.** `revocation_300_rounds_after_a_receipt_dismisses_its_dispute`.
