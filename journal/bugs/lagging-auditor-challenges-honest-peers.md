# A primary that missed a deletion challenges its honest peers

Status: fixed. Rank 4. Promises: E13.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** A primary below `min_free_bytes` misses a deletion. Its peer audits fail, and it spends about 0.25 credits on
challenges in 45 s.

**Cause.** `answer_peer_audit` cannot express that an entry was deleted, and `confirm_failure` does not check whether the auditor
itself lags.

**Fix.** Before each retry, the auditor reads the peer's checkpoint. If that is co-signed and has more deleted bytes than its own,
the auditor is behind, and ends the investigation.

**Failed attempts.** None.

**Cost.** One more call per retry of a failed audit.

**Test.** `auditor_that_lacks_a_deletion_challenges_nobody`.
