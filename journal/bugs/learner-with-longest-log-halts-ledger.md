# The ledger never resumes if a learner has the longest log

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** With all nodes running, the voters restart their replicas every 11 s, and `ledger resume` reports that nodes do not answer.

**Cause.** The survey's bound included the learner's log, which no candidate could reach. The command also gave up on one missed poll.

**Fix.** Only voters' logs count, and the command waits for a node that has just answered. See [the design](../ledger-accepted-loss.md).

**Cost.** [The design](../ledger-accepted-loss.md#cost) lists the costs.

**Test.** The model's liveness property, and `bound_from_a_learners_log_prevents_every_election`.
