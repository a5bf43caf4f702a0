# A forward step of most ledger clocks pays out the escrow

Status: open. Rank 3. Promises: C3, L8.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** Two of three ledger clocks are 400 days ahead for 5 s. The escrow drops to 0, appends are refused, and `fund` charges
the term again.

**Cause.** `Clock::advance` accepts any forward step into `time_ms`, which determines billing periods.

**Fix.** None has been attempted. To the state machine, a step of most clocks looks like an outage. A bound on steps would make ledger
time lag after real outages, which the SDK's check of receipts' dates does not allow for.

**Test.** [An expected failure](../../tests/known-bugs/3-rules/known-clock-step-drains-escrow.py).
