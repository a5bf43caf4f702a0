# A migration in an extended grace period released the old copies without proof

Status: fixed. Rank 3. Promises: M5, C5.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** The former primaries deleted their copies while a new one held nothing.

**Cause.** As in [the audits' end](outage-ends-audits-in-grace-period.md).

**Fix.** Confirmations and challenges are required until the bucket is closed. Closing it releases the former primaries.

**Failed attempts.** None.

**Cost.** Version 3 of the rules.

**Test.** `former_primaries_of_an_unpaid_bucket_wait_for_proof_or_closure`, which fails under version 2 of the rules.
