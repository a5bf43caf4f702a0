# `fund --max-cost` said that nothing was paid after it had paid

Status: fixed. Rank 2. Promise: C3.

**Found by** an independent model-run review of [the fix that caused it](fund-races-with-commit.md), and reproduced with the test below.

**Symptom.** An import replaces the bucket while `fund` pays for it. The successor costs more than the rest of `--max-cost`. A warning reports the
first payment, and the error after it says "nothing was paid".

**Cause.** The error was written for a command that pays once.

**Fix.** It names the rest of the limit, and says only that this cost was not paid.

**Failed attempts.** None.

**Cost.** None.

**Test.** `fund_reports_its_first_payment_if_the_successor_exceeds_the_cost_limit`.
