# A new primary passes its release challenge with blobs from peers that cannot reach the ledger

Status: fixed. Rank 2.

**Found by** an argument in [conclusive-audits.md](../conclusive-audits.md#limits). A model-run test reproduced the ledger's part.

**Symptom.** A new primary that keeps no blob passes its release challenge, and a former primary is released and deletes its copy. The two honest copies remain.

**Trigger.** During the challenge, both other primaries reach the new primary and each other, but not the ledger, which runs and which the new primary reaches. They must also have no tunnel: the faulty
primary refuses one, and no other provider has opened one yet.

**Cause.** Without the ledger, `limit_fetch` supplies any entry once the third primary has recorded the fetch, so the confirmed copy does not bind it. Only a client reads that record, `supplied_in_outage`.
The ledger repeats a release challenge only if `has_overlapped_outage`, which covers its own downtime.

**Fix.** The ledger records the proven copy only after one peer has reported that it had no part in a supply without the ledger since the challenge started. `has_overlapped_outage` is deleted.
A provider that has begun to seal its epoch neither supplies nor witnesses without the ledger, because the ledger does not ask former primaries. [supply-leases.md](../supply-leases.md) has the options.

**Test.** `answer_does_not_release_while_both_peers_are_offline` and the three tests before it cover the ledger's rule, and `answer_that_was_fetched_in_a_ledger_outage_does_not_release_the_former_primary` the
providers' reports. [The script](../../tests/known-bugs/fixed/partitioned-peers-supply-release-challenge.py) has the partition, on real processes.
