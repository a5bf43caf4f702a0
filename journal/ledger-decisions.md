# Ledger: the cost of a decision and of a lookup

**Neither of the first two changes has been timed on an idle machine.** All figures are single runs of `measure_decisions` in `tests/node/load.rs` on a 32-vCPU machine with a load
average of 45 to 145, so only the profiles' shares mean much. To time them, compare 5578b9c with itself after reverting that commit and a90f0f5; they affect different phases of the test.

## Decisions

The loss of one site of three sends about half of all rounds to the ledger, and it had decided about 10,000 a second under faults. A decision needs two SHA-256 hashes, one
lookup and about 300 bytes of rows: an estimated 1 to 2 µs. A follower spent 38 µs. Its profile was the tree's: skip list searches and their comparisons took over a quarter, and filters and block decoding much of the rest.
All inserts ran on the one thread that applies commands, and each command rewrote the summary, the applied ID and its sender's rows, and published a new state.

| Option | Result |
|---|---|
| **Collect a group's writes, keep the last of each row, and insert them in key order on up to 4 threads; publish once per group** (a90f0f5) | Chosen. Those threads now have 52% of all samples, which includes the reads that were already parallel. |
| A B-tree with inline keys in place of the memtable | Not built. It would need its own versions for readers, to save at most that quarter. |
| All buckets' rounds in memory | Not built: about 190 MB and a scan at each start, to save the reads, an estimated 30%. It is the next step if the tree still leads the profile. |

| Version | Buckets | A follower's CPU per decision | Decisions/s with 60 transactions of 250 in flight |
|---|--:|--:|--:|
| Before | 1,500,000 | 38 µs | 24,800 |
| After, at a load average of 145 | 1,500,000 | 30 µs | 21,700 |
| After, with three elections during the run | 800,000 | 31 to 45 µs | 42,100 |

Replication still has one request in flight per follower, which adds up to one round trip to a decision on wide-area links.

## Lookups

At full size a device's lookup cost about 3.5 ms of ledger CPU. Its four Merkle paths read about 200 rows, by count, because the lowest levels are recomputed from records. A complete subtree's
hash never changes, so a cache of 262,144 hashes (5578b9c) needs no invalidation, and leaves about 40 reads. Caching the providers' whole proofs was rejected: each would have its own head, and so cost
the device three more signature checks. Afterwards, with 800,000 buckets, a lookup took 1.3 ms over all five nodes, and context switches led the profile.

## Commits in groups

This change was timed on idle machines. With four of 60 providers faulty at 40,000 writes/s, the ledger decided 7,400 rounds a second and took 4.5 cores, or 600 µs each. The decisions were not the cost:
56 providers each sent up to 50 small transactions a second, and nearly every one had its own round of replication, with a sync on five nodes and a message on three feeds. That saturated the machine, and so slowed every bucket.

The leader now holds providers' transactions for 80 µs times their number in the last 250 ms, up to 20 ms, and proposes each group in one call. One binary with a switch ran once for each row, with 100,000 buckets and for 6 s.

| Faults | Groups | Ledger; all servers, in µs per write | Other buckets: p50; p99 in ms | Affected ones: p50 |
|---|---|--:|--:|--:|
| None, in two runs | Yes | 10; 465 | 28; 46 to 48 | |
| Killed, paused, withholding and delayed | No | 123; 539 | 59; 106 | 121 |
| | **Yes** | 87; 523 | 48; 80 | 107 |
| One killed, while the host took 0.6 cores | No | 58; 499 | 99; 210 | 191 |
| | **Yes** | 45; 489 | 62; 184 | 126 |

The gain is under a third, where three quarters were expected. What remains has a flat profile: a gRPC call and a verification thread for each transaction, the feeds' messages, and each command's fixed work on five nodes.
A first version only let the transactions sleep until a common time. Its leader still synced three times for each group.

| Not built | Reason |
|---|---|
| A longer interval at each provider | With one failed peer, a transaction has about one submission, so 50 ms would remove only a third of them. |
| No check of the sender's own vote, which its transaction's signature implies | It saves one check in a transaction that costs over 1 ms. |

**An evacuation still slows a busy machine.** With 20 providers and almost no writes, about 300 repairs a second took 3.4 cores on a loaded machine, two fifths of them in the ledger and with no cause above 8%. On an idle one with 60
providers and 40,000 writes/s, the servers took 648 µs per write and fell behind, and the other buckets' p99 was 3.7 s, while the host took 0.3 cores. Separate machines have not been measured.
[Repairs are now paced](repair-pacing.md), and that entry has those measurements.

## Creating buckets

The setup of 3 million buckets took 115 s with 0.4 and 93 s with 0.3. On a loaded machine, 26% of the samples of the thread that applies commands were reads of the tree that had not been prefetched. Device keys had added
three such reads for each bucket, with 15% of the samples, beside those of its reservation and its successor. `list_bucket_keys` now names all of them, and a test fails if a creation reads any further row for each bucket.

**That showed no gain.** On an idle 32-vCPU machine, 600,000 buckets on 12 providers took 14.5, 15.5 and 14.5 s with `d1672916`, and 14.8, 14.6 and 14.9 s with `35c28529`. Those reads cost more in a larger tree, but
full size was not measured, and 0.3 was not timed on that machine. So the regression is still open, and that thread may not be its limit.

Another wrong guess was the generator's derivation of 9 million writer keys, which is one BLAKE3 block each.
