# Ledger time stopped after a corrected clock error

Status: fixed. Rank 2. Promises: B6, E1, E3, O11.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** Late saves yielded no evidence, and stakes did not unbond.

**Cause.** Ledger time waited at its maximum for the clocks to catch up.

**Fix.** It keeps running at 99% of uptime.

**Failed attempts.** Rejected: setting it back pays billing periods twice.

**Cost.** Version 3 of the rules. An error takes 100 times its size to disappear, and a receipt's deadline is meanwhile
0.3 s longer.

**Test.** `deadline_runs_while_ledger_time_is_ahead_of_the_corrected_clocks`.
