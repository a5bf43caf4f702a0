# The runbook's procedure for two new node addresses stops the ledger

Status: open. Rank 3. Promises: L3, L5.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** Two of five nodes are stopped for replacement, and the others are restarted in turn to load the new addresses. The
first restart stops the ledger, and all three answer 503.

**Cause.** `Peer::list_all` reads addresses only at startup. With three nodes running, the restarted node's `find_bound` gets
neither a barrier nor a survey.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-ledger/replacing-two-nodes-stops-ledger.py).
