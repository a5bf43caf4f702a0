# A decision that only the leader knows stalls a bucket in a ledger outage

Status: open. Rank 3. Promises: W5, R2, S5.

**Found by** an independent model-run test of the providers.

**Symptom.** The ledger decides a round while a follower pauses, and fails before the followers receive the decision. `append` and
`head` exit 4 for the whole outage.

**Cause.** Once `decided_index` is set, `advance_round` skips `try_decide_directly`, so `send_cosignature` sends `Cosign` instead
of `Commit`. Followers need a `Commit` or the decision from their own feed.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/ledger-decided-round-stalls-in-outage.py).
