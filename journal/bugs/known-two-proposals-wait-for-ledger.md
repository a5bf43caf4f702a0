# A round with two proposals needs the ledger

Status: open. Rank 3. Promises: B16, S5, W5.

**Found by** an independent model-run test of the providers.

**Symptom.** A provider pauses briefly under load, and the ledger fails as it resumes. A few buckets save nothing during the
outage, despite three healthy primaries.

**Cause.** In the ballot's `support`, a yield counts only at the ledger, so the primaries cannot choose between two proposals.

**Fix.** None was built, because every choice under the present voting rules can fork. Suppose that A proposed V and B proposed W.
A faulty X can add its vote to A's and have the ledger decide V at any time, and a primary cannot tell a dead ledger from a partition.
If all three agree on W, X co-signs W with B, and V with A once A learns the decision. If A instead ignores the ledger after it has
agreed, X falls silent when only A has done so and B has co-signed V, and the bucket halts for good.

Prevention fails too: with a reservation before every round, a paused proposer still resumes with its old grants.

[Numbered attempts](../ledger-outage.md) would end the stall, but are unproven. They change the votes, the ledger's rule, equivocation
evidence and recovery. Releases would have to be durable and reported during recovery, and a locked co-signature survives its signer's
release. The exhaustive model must pass with all of that, an adversary and a disk loss first. The stall loses nothing, and ends with the outage.

Two triggers are [fixed](handoff-contest-waits-for-ledger.md): a change of leader, and a takeover after the ledger has closed its connections.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/known-two-proposals-wait-for-ledger.py).
