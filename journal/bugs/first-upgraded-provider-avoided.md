# A staggered upgrade gets an honest provider avoided

Status: open. Rank 3. Promises: U1, E7.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** One provider upgrades from the first release two minutes before its peers while owners append and audit. It gets
`uncommitted` verdicts, is avoided for 30 days and loses its buckets to repairs.

**Cause.** Peer messages changed without a new `Hello::V1` or `LINK_PROTOCOL` version. The ledger accepts both releases, so
`fail_challenge` sees no partition and counts each verdict.

**Fix.** None has been attempted yet. Only an upgrade from `678d78e` is affected: the script passes with `d96856e` as the old
release. A fix needs the ledger to know each provider's release, and to cancel the verdicts that depend on a peer of another one
for a bounded time.

**Test.** [An expected failure](../../tests/known-bugs/3-ledger/first-upgraded-provider-avoided.py).
