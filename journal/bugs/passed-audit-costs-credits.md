# An owner's audit that passed cost credits

Status: fixed. Rank 3. Promises: E17.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** A primary's restart cost 0.32 credits.

**Cause.** The audit's challenges paid their deposits when the primary passed them.

**Fix.** [An owner's challenges are free](known-no-credits-no-evidence.md), for 1,024 samples and then one a minute.

**Failed attempts.** None.

**Cost.** Version 3 of the rules. An auditor's key still pays.

**Test.** `owners_challenges_cost_nothing_within_an_allowance`.
