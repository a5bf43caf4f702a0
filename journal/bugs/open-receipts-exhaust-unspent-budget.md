# Open receipts used up the budget

**Found by** an independent model-run test.

**Symptom.** 100 honored receipts made a sign-up fail with 402.

**Cause.** Each reserved a deposit while it waited for its deadline.

**Fix.** The daemon reserves one only after `wait_for_saved_proof` has found no proof. An audit still reserves four times its usual price while it runs.

**Cost.** A receipt that needs a dispute is searched for once more before it. That was not measured.

**Test.** The script of the report.
