# Buckets stalled when two of their three connected primaries lost the ledger

Status: fixed. Rank 3. Promises: W5, R2, B16.

**Found by** an independent model-run test of the providers.

**Symptom.** Two providers were cut off from the ledger, and from nothing else. Within seconds their buckets stopped saving.

**Cause.** A primary acts on a decision only once the ledger has told it. The third primary had the ledger decide its rounds, and nobody
could co-sign them.

**Fix.** A provider whose feed is silent [connects to the ledger through a peer](../../crates/bucketlog-provider/README.md#a-lost-route-to-the-ledger). So if
one primary reaches the ledger, all do. No rule of the protocol changes, and every record still arrives in the feed's order.

**Failed attempts.** None was built. Relaying signed records was rejected: a decision would overtake an import's fence, an activation its
agreement and the incarnations before it, and each further kind of record would need such an argument.

**Cost.** A new ALPN name. Buckets still wait for the switch: about 4 s if connections are refused, and by the timeouts up to 13 s if
packets are dropped. A peer on `d96856e` neither opens nor carries a tunnel. During a full ledger outage, each provider makes two
handshakes a second with peers. A provider that only peers reach no longer counts as offline.

**Test.** `providers_reach_the_ledger_through_a_peer_until_their_own_route_returns`. Without the fix its first write is never saved.
