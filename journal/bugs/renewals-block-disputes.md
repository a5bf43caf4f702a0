# The daemon's renewals use up the budget that its disputes need

Status: fixed. Rank 3.

**Found by** an [independent model-run test](../company-and-membership-check.md) of `account run`.

**Symptom.** With a budget of 0.47 credits, renewals left 0.0018. The daemon then accepted an honored and a lapsed receipt with 202, and resolved neither. Each logged a warning at every retry.
By reading, they wait for the next UTC day, where a backlog of renewals competes with them again, and a receipt can be disputed for only 24 hours.

**Cause.** Each receipt reserves a deposit of 0.01 credits from the one budget, and renewals take all that they can.

**Fix.** The other jobs leave 1% of the budget, and at least one deposit. An honored receipt costs nothing, and a won dispute returns its deposit, so that share is reused.
Exempting disputes from the budget was rejected, because a lost one burns its deposit. Payments by other commands can still use the share.

**Test.** `renewals_leave_enough_of_the_budget_to_resolve_a_receipt`.
