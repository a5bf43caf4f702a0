# A forward step of most ledger clocks pays out the escrow

Status: fixed. Rank 3. Promises: C3, L8.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** Two of three ledger clocks are 400 days ahead for 5 s. The escrow drops to 0, appends are refused, and `fund` charges
the term again.

**Cause.** `Clock::advance` accepts any forward step into `time_ms`, which determines billing periods.

**Fix.** Each node compares its system clock with the time since boot. It ignores a forward step of over an hour, with a warning, until the step has
lasted an hour. [Nodes that start with wrong clocks](wrong-clocks-at-start-drain-escrow.md) are a separate bug.

**Failed attempts.** Rejected: a bound in the state machine makes ledger time lag after every real outage, and the SDK ignores receipts that are
dated 12 hours back. Ignoring a step for good would do the same after a real correction.

**Cost.** After most nodes' virtual machines were paused for over an hour, ledger time can lag by the pause, for an hour or until they restart. If the
pause exceeded 12 hours, the SDK ignores the receipts of that hour.

**Test.** `large_forward_step_counts_only_after_it_has_lasted_an_hour`. It was first run without the fix afterwards, and fails if the filter passes the step on.
The bug's script passed after the fix.
