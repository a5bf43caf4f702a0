# Provider restarts of 4 to 5 s can count as outages

Status: open. Rank 4. Promises: U4.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** About a third of restarts that take 4.4 s raise the provider's outage count, despite the documented limit of 5 s.

**Cause.** `expire_heartbeats` measures 5 s from the last heartbeat, which can precede the stop by 1 s. `post_anchors` sends none
at shutdown.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/4-ledger/short-restart-counts-as-outage.py).
