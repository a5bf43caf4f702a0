# A primary passes an audit with blobs from a peer that stored their round late

Status: open. Rank 2.

**Found by** an argument in [conclusive-audits.md](../conclusive-audits.md#limits), and reproduced by a model-run test.

**Symptom.** A primary that has dropped a blob fetches it on demand and passes a client's audit, here with 8 of 8 samples. The two honest copies remain.

**Trigger.** An honest peer is paused or partitioned during a round, and processes the queued proposal within about 10 s before the fetch. The primary
must lack only entries of such rounds. A peer that copies the entries instead does not supply them. Without the pause, the same test has no passed sample.

**Workaround.** Repeat the audit at least 13 s after all three primaries have reached the audited checkpoint.

**Cause.** The client waits `RECENCY_DELAY` after it read the checkpoint, and assumes that no audited entry is recent afterwards. But `EntryAges::is_recent` counts from the time at which
the supplier stored the checkpoint. For a recent entry, `find_restriction` returns before it reads the ledger or a lease, so the possession claim does not apply. The supplier's counter `supplied`
changes, but under a claim `check_no_supply` must ignore that, because one peer may lie.

**Possible fix.** Count an entry as recent only if its proposal's `time_ms` is also within `RECENT_AGE` of the supplier's estimate of the ledger's time. A delay cannot advance that signed time.
It was not checked how far a faulty proposer can post-date it, which the voters must bound. `RECENCY_DELAY` must grow by that bound's tolerance, and the supplier must keep the time with the checkpoint. Any other entry takes the
ledger query, in which the claim already overrides recency. This was not built. Treating a checkpoint as copied after a detected pause is simpler, but misses a message that the network delayed.

**Test.** `primary_that_fetches_from_a_delayed_peer_does_not_pass`, an expected failure on three providers in one process. The I/O-free code cannot show the bug, since
`FetchPermissions` decides correctly and is not called. The test delays all inputs of the peer's shards. When it delayed only messages and reads, the peer stored the entry during the pause, probably by a copy after the ledger's decision of the round.
