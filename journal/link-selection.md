# Links and the registry in a network of 600 providers

## Problem

Every provider dialed every provider that had ever registered, once a second for good if it had left. Each link carried a keepalive in each direction
every 1.5 s. The ledger's registry held 4,096 providers and never shrank, and it allowed 1,024 open repairs, which is 1.7 for each of 600 nodes. So a
node's cost followed the size and the age of the network.

## Which links to keep

| Option | Outcome |
|---|---|
| Dial when a message is due, and close idle links | Rejected. The protocol treats a missing link as a failed peer, so the first write after a pause would go to the ledger and count against that peer. |
| The ledger counts the buckets of each pair | Rejected. It adds three row updates to every creation and 180,000 rows, and needs a pass over all buckets at the upgrade. |
| The store counts each peer's buckets | Rejected. It changes the store's format, and a wrong count would stay wrong. |
| **Records add partners, and a pass over the stored buckets removes them** | Chosen. Nothing is stored. A pass reads 256 buckets a second, runs only after a migration or a deletion, and ends as soon as it has seen every provider. |

Three mechanisms used any linked provider: the probe of a provider's address, a tunnel to the ledger, and the witnesses of a restart. A provider without buckets needs them too, so
each also links to the four nearest providers in each direction of the ID order. A network of up to nine providers is therefore unchanged. The poll of all
providers at startup stays, because an old copy of a disk does not know its later partners. A provider drops a peer's announced position when a link that it does not need ends, and so does not become an outdated witness.

## Placement

With random placement, a provider that holds 150,000 buckets shares one with every other. Fewer links would need restricted placement, as in copysets. That was not built.

- Neighborhoods in the order of IDs let an operator choose keys in one neighborhood. With 12 of 600 nodes in a neighborhood of 60, it holds two primaries of about 1.0% of all buckets, against 0.11% with random placement.
- Users and companies choose providers by price and latency, and repairs by capacity, so the restriction would decay.
- Links are already sparse with 60 providers, where few messages share a packet or a signature. So little is left to lose.

## Keepalives

An idle link cost 25 µs a second (100 providers on a loaded machine, development build: 1.29% of a core each with 8 links, and 1.52% with 99). That is 1.5% of a core for 599 links.
So a provider now sends 32 keepalives per tick on its idle links together, and each states when the next is due. A protocol message returns both directions to one per tick, so a link
that is in use fails as quickly as before. All links tick at the same instant, with one wake-up. TCP keepalives would need no wake-up at all, but do not detect a paused process.

## Departed providers

An offline provider without a bucket gets the status `departed` after 7 days. It leaves every list, the limit of 4,096, the scans that each command runs, and its peers' tables and disks. Its row stays, because
deleting it would let an evicted key register again, restart its incarnations, and lose its operator's stake.

The first version used the history's retention period as the delay. The replay test showed the mistake: it requires that pruning never changes the history. The delay is now its own setting.

## Repairs and permanent records

The limit on open repairs is 16 for each provider with a bucket, which equals the former 1,024 at 64 providers. The rate of 400 repairs a second stays. An operator with 10 nodes has 1.5 million buckets, which take
63 minutes to open, and an estimated 1.7 hours to copy.

A migration leaves 1.9 KB on each ledger node, which is 210 GB a year at 30 million buckets that move 1% a day. These records stay permanent.

| Option | Outcome |
|---|---|
| Keep only each bucket's last four activations | It saves an estimated half, and the growth stays linear. `continuity EPOCH` would fail for proofs that release 0.3 promised. |
| Also delete the old epochs' records | It bounds the state. But evidence of a permanent verdict, and of a fork that a device finds after a long absence, needs the record of its epoch. |
| **Keep them** | 7 KB a year for a bucket whose three copies take 900 MB. |

## A large ledger state

`measure_large_state` ran once with 9 million buckets on three nodes: a development build, on tmpfs, at a load average of about 100. So only its sizes are reliable.

| Measurement | Result |
|---|---|
| A node's peak memory; its files | 1.19 GB; 6.8 GB |
| Restart of a killed leader, three times | 3.1, 3.8 and 2.1 s |
| Rebuild of an empty node beside 2,000 decisions/s | 248 s. No submission failed, and the p99 of an 8 s interval was 0.2 to 5.1 s. |
| 20,000 decisions/s | Not sustained on that machine: the p99 was 13 s. |

Even if all of that memory grew with the buckets, 30 million would take 4.0 GB.
