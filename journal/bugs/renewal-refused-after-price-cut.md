# A renewal is refused after a temporary price cut

Status: fixed. Rank 3. Promises: C3, C5.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** After a price falls and returns, `fund` fails although the monthly cost is below the limit. d96856e does not have
this.

**Cause.** Credits that the price cut had refunded still counted as prepaid in the payer's terms.

**Fix.** Every refund to the payer or a manager lowers that amount, whether a purchase or a move caused it.

**Failed attempts.** Rounding the remaining rate down let a payer pay a few billionths of a credit above its limit, which
`no_actions_of_the_owner_and_the_providers_raise_the_payers_total` found.

**Cost.** None.

**Test.** `refunded_credits_do_not_count_as_prepaid`.
