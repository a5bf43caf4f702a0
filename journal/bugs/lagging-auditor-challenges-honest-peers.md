# A primary that missed a deletion challenges its honest peers

Status: open. Rank 4. Promises: E13.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** A primary below `min_free_bytes` misses a deletion. Its peer audits fail, and it spends about 0.25 credits on
challenges in 45 s.

**Cause.** `answer_peer_audit` cannot express that an entry was deleted, and `confirm_failure` does not check whether the auditor
itself lags.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/4-rules/lagging-auditor-challenges-honest-peers.py).
