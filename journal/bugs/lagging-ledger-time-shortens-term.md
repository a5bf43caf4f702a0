# While ledger time lags, `fund` buys a shorter term

Status: open. Rank 4. Found by an independent model-run test. It is a cost of [the wait before large steps of the clocks](wrong-clocks-after-reboot-drain-escrow.md).

**Symptom.** Every ledger machine is off for 20 days. In the following 20 hours, `fund --term 40d` pays until 20 days from now. It prints that date, and no credits are lost.

**Cause.** A term counts from ledger time.

**Why it stays.** A device sees the same two times if ledger time lags as if its own clock is ahead. In the second case, a term from its own clock would pay for the error,
which can be years, and a refusal could let the bucket lapse. Both were rejected on paper. The fix is to count from the earlier of the device's clock and the ledger nodes' clocks.
That needs a change of the wire format: `MarketAnswer::Time` must carry the untrusted step.

**Test** `tests/known-bugs/4-rules/lagging-ledger-time-shortens-term.py`, an expected failure.
