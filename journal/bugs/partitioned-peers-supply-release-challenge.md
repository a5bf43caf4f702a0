# A new primary passes its release challenge with blobs from peers that cannot reach the ledger

Status: open. Rank 2.

**Found by** an argument in [conclusive-audits.md](../conclusive-audits.md#limits). A model-run test reproduced the ledger's part.

**Symptom.** A new primary that keeps no blob passes its release challenge, and a former primary is released and deletes its copy. The two honest copies remain.

**Trigger.** During the challenge, both other primaries reach the new primary and each other, but not the ledger, which runs and which the new primary reaches. They must also have no tunnel: the faulty
primary refuses one, and no other provider has opened one yet.

**Workaround.** None prevents the release. Run `audit` after the migration, once the peers reach the ledger again, and migrate away from a primary that fails.

**Cause.** Without the ledger, `limit_fetch` supplies any entry once the third primary has recorded the fetch, so the confirmed copy does not bind it. Only a client reads that record, `supplied_in_outage`.
The ledger repeats a release challenge only if `has_overlapped_outage`, which covers its own downtime.

**Possible fix.** Apply the rule of a client's audit on the ledger: record the proven copy only after one peer has reported that it recorded no outage fetch by this provider in this bucket since
the challenge started, and has not restarted. Repeat the challenge if both report one. If the provider is faulty, both peers are honest and both recorded the fetch. If it is honest, one honest report suffices, so a single
faulty peer cannot block the release. The reports need a new ledger command and rules version, and batches for a repair of many buckets. This was not built.
Requiring only a recent heartbeat of a peer is not enough, because a partition and a fetch fit between two heartbeats.

**Test.** `answer_does_not_release_while_both_peers_are_offline`, an expected failure of the ledger's state machine: the answer releases the former primary although neither peer has sent a heartbeat for 20 s.
`supplier_that_stops_does_not_hide_a_fetch_in_a_ledger_outage` shows that peers without the ledger supply an old entry. No test runs both parts together on real providers.
