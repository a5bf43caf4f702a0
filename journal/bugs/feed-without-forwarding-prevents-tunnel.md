# A provider whose feed worked but whose transactions failed used no tunnel

Status: fixed. Rank 3. Promises: W5.

**Found by** an independent model-run test with one-way partitions.

**Symptom.** Two providers reach only a ledger follower that hears the leader but cannot connect to it. With the third primary down, their bucket saves nothing.

**Cause.** `maintain_route` judged a route by the feed alone, which that follower still serves.

**Fix.** A route also fails if the readings of the ledger's clock, which need the leader, get no answer for 10 s. That time doubles with every
third switch, so that a slow route gets its answer. A search skips the current relay.

**Failed attempts.** None.

**Cost.** A ledger that answers no read for 10 s makes providers open their next connections through peers.

**Test.** `providers_use_a_peer_if_their_only_ledger_node_cannot_connect_to_the_leader`.
