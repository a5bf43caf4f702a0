# A round with two proposals needs the ledger

Status: open. Rank 3. Promises: B16, S5, W5.

**Found by** an independent model-run test of the providers.

**Symptom.** A provider pauses briefly under load, and the ledger fails as it resumes. A few buckets save nothing during the
outage, despite three healthy primaries.

**Cause.** In the ballot's `support`, a yield counts only at the ledger, so the primaries cannot choose between two proposals.

**Fix.** None is in the product, because every choice under the present voting rules can fork. Suppose that A proposed V and B proposed W.
A faulty X can add its vote to A's and have the ledger decide V at any time, and a primary cannot tell a dead ledger from a partition.
If all three agree on W, X co-signs W with B, and V with A once A learns the decision. If A instead ignores the ledger after it has
agreed, X falls silent when only A has done so and B has co-signed V, and the bucket halts for good.

Prevention fails too: with a reservation before every round, a paused proposer still resumes with its old grants.

**Attempt.** [Numbered attempts](../ledger-outage.md) are built as `AttemptModel`, on the protocol's own `Ballot`:

1. A primary that holds all three supports of a value *releases* the round for it, and then co-signs no other value on the evidence of the first attempt.
2. With three equal releases it votes again, and with three such votes it co-signs.
3. The ledger decides a second time: for that value on the three releases, or for its first decision once two primaries have promised not to vote again.

| Configuration | Result |
|---|---|
| Three honest primaries | They finish without the ledger, nothing forks, and any two finish with it, in 74,484 states. |
| One Byzantine primary | Nothing forks, and the other two finish with the ledger, in 434,134 states. |
| Without rule 3 | Two honest primaries and the ledger are blocked for good. |
| The ledger's first decision must be the outcome | Violated, even with three honest primaries. |

So the design works, but only by voiding a decided round, and every design must. The ledger may have decided either value just before it failed, on a submission of X, and A and B see the same in both executions.
The product relies on a decision being final: a primary that has lost its disk co-signs it, a salvage counts it as saved, and a fence relies on it. Each would need the releases, also after a disk loss, which the model lacks.
That risk of a fork is not taken for a stall that loses nothing and ends with the outage. `numbered_attempts_finish_a_contested_round_without_the_ledger_only_by_voiding_a_decision` checks the table.

Two triggers are [fixed](handoff-contest-waits-for-ledger.md): a change of leader, and a takeover after the ledger has closed its connections.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/known-two-proposals-wait-for-ledger.py).
