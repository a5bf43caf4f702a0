# A replacement's briefly full disk makes a repair select a far more expensive provider

Status: open. Rank 3. Promise: the price limit of repairs in docs/marketplace.md.

**Found by** an independent model-run test of [the fix that caused it](failing-repair-blocks-migration.md).

**Symptom.** A primary exits, and the only cheap replacement is full for 20 s. The repair selects a provider at 100 times the price. A term of 365 days
falls to 11, and the write allowance from 26 GB to 0.77 GB. `kept_until_ms` in `status` falls too. By reading the code, the deletion does not come
earlier: `get_agreement` ignores `RETENTION_PERIODS`, and `is_expired` does not.

**Cause.** In `open_repair`, the attempt with `PriceLimit::Repair` excludes suspects after one failure, and the next has `PriceLimit::None`.

**Attempts.** None, for lack of time. Excluding suspects only after several failures would tolerate brief faults. Reverting the earlier fix would let a
permanently full provider block the repair again.

**Test.** `tests/known-bugs/3-rules/brief-full-disk-shortens-term.py`, an expected failure.
