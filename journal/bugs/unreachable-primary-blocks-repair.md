# A bucket with an unreachable primary could not replace another one

Status: fixed. Rank 3.

**Found by** the independent check of the [status `unreachable`](../reachability.md), with a firewall rule on one provider's port.

**Symptom.** One primary accepts no connection, but votes over the links that it dials. When a second one stops, the bucket still saves writes, but its repair had
not ended after 90 s, with a delay of 15 s. With two unreachable primaries, `migrate` exited 4 after 60 s without progress, although each destination had every entry.

**Cause.** A destination reported its copy as complete only after two sources had answered a fetch. A fetch needs a new connection to the source.

**Options.** Fetches over the link would put bulk copies ahead of votes. A repair away from each unreachable provider needs the status's start time in the ledger's row,
and would not start in time for a second fault. Accepting any one source lets a Byzantine one start seals that time out.

**Fix.** One source suffices if the destination has a link to another one, and each such one has reported itself as unreachable. A Byzantine primary
can report only itself, and then the other two must still answer. A source that lies therefore needs two further faults, and it then causes a seal that times out, which loses nothing.

**Test.** `bucket_with_an_unreachable_and_a_stopped_primary_migrates` failed before the fix. `one_source_suffices_only_if_every_other_linked_primary_is_unreachable` has the rule's cases.
