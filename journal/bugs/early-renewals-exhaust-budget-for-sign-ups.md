# Early renewals use up the budget for sign-ups

Status: open. Rank 3. Found by an independent model-run test.

- **Symptom:** If a whole term does not fit, the first pass spends the day's budget to 0.0001 credits on a bucket with 30 days left. `POST /sign-ups` then answers 402 until the next UTC day, while `/health` answers 200. By reading, audits wait too. Regression: 0.4 signs the user up, but renews nothing and answers 503.
- **Cause:** `renew_by_urgency` (commands/market/daemon/renewals.rs) gives `plan_renewal` the whole remaining budget, however distant the terms' ends are.
- **Repeats:** 2 of 2, with `--term 200d`. The control passes.

**Test** `tests/known-bugs/3-market/early-renewals-exhaust-budget-for-sign-ups.py`, an expected failure.
