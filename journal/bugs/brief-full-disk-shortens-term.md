# A replacement's briefly full disk makes a repair select a far more expensive provider

Status: fixed. Rank 3. Promise: the price limit of repairs in docs/reference/marketplace.md.

**Found by** an independent model-run test of [the fix that caused it](failing-repair-blocks-migration.md).

**Symptom.** A primary exits, and the only cheap replacement is full for 20 s. The repair selects a provider at 100 times the price. A term of 365 days
falls to 11, and the write allowance from 26 GB to 0.77 GB. The deletion does not come earlier.

**Cause.** In `open_repair`, the attempt with `PriceLimit::Repair` excludes suspects after one failure, and the next has `PriceLimit::None`.

**Attempts.** A build in which a full provider waits for space and does not decline kept all 365 days with a fault of 20 s. With one of 60 s the term
still fell to 11 days: the ledger's copy timeout of 30 s also makes the provider a suspect. That build also hides a full destination from `migrate`
(M8), so it was dropped. Excluding suspects only after several failures needs a new version of the ledger's rules. Reverting the earlier fix would let
a permanently full provider block the repair again.

**Workaround.** Run on real processes: `migrate` to the cheap provider restored 364 days and the allowance of 26 GB, and `fund` the last day.

**Fix.** A repair tries a full, cheap destination again for `repair_delay_ms`. The test is `repair_retries_a_cheap_destination_for_the_repair_delay_before_it_takes_an_expensive_one`.
[plan-changes.md](../plan-changes.md) has the options.

**Cost.** A bucket whose only cheap replacement stays full has two copies for up to twice `repair_delay_ms`.
