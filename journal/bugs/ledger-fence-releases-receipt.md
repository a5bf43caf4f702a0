# A refusal by the ledger's fence releases a receipt that could yield evidence

Status: fixed. Rank 2. Promises: E1.

**Found by** reading. It was reproduced in two halves, in the simulator and against mock providers, and not on real processes.

**Symptom.** A primary issues a receipt and withholds the entry. An import then fences the bucket on the ledger alone. The writer submits the entry again, is
refused, and drops the receipt.

**Cause.** Both fences gave `Unauthorized`, which the client takes to mean that a dispute would be dismissed. Only the log's fence dismisses one.

**Fix.** The ledger's fence alone gives `Refusal::Fenced`. The client keeps and watches the receipt, and still reports `Unauthorized` to its caller.

**Failed attempts.** Rejected without being built: asking the ledger after each `Unauthorized`, which delays a revoked writer's error by a timeout in an outage.

**Cost.** One more reason in `Refusal`.

**Test.** `fence_of_the_ledger_alone_has_its_own_refusal` and `refusal_by_the_fence_of_the_ledger_keeps_a_receipt_that_a_refusal_by_the_policy_releases`.
