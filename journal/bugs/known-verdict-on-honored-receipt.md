# `verify` called an honored receipt lapsed

Status: fixed. Rank 2. Promises: E7.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** After a migration, the evidence said that the provider did not honor the receipt.

**Cause.** The first line ignored the exemption `lost_proof`.

**Fix.** With that exemption, it says that the timing is unknown.

**Failed attempts.** Rejected: no verdict, because a provider could then erase a late save with a migration or a disk
loss.

**Cost.** None.

**Test.** `verdict_after_a_lost_proof_does_not_claim_a_lapse`.
