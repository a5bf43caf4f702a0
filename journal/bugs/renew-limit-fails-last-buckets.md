# `account renew --max-cost` leaves the last buckets unpaid within the limit

Status: fixed. Rank 4. Promises: C3, C10.

**Found by** an independent model-run test of the fixes to the ledger's rules.

**Symptom.** With over 1,024 buckets and a limit close to the quote, the last buckets are rejected. The minimum term of late
renewals had introduced this.

**Cause.** Every bucket's quote got a margin of one billing period, which was taken from the limit and never returned.

**Fix.** Only a purchase that is longer than requested, as a minimum term makes it, gets the margin.

**Failed attempts.** None.

**Cost.** Over 1,024 such purchases with a tight limit can still need a repeat.

**Test.** `renewal_of_several_chunks_fits_a_limit_that_equals_its_quote`.
