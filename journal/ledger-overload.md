# Keeping the ledger useful under overload

## Problem

With four or five faulty providers, a repair and 150 migrations/s at full size, the ledger stopped deciding rounds, and 7 to 11% of
the writes timed out ([promise-check.md](promise-check.md), finding 5). Backoff in the callers had eased that and left its causes.

## Reproduction

Five ledger nodes with 4 cores each, and four machines with 8 cores that each ran 15 providers and a generator: 3 million buckets,
44,000 operations/s and 148 migrations/s. Within 65 s one provider withheld, one equivocated, one dropped blobs, one lost its disk
and four were killed. All were AMD EPYC virtual machines. This ran once, at 2a6ed4b.

The ledger kept deciding 8,000 to 11,000 rounds/s, with its leader at 2.2 to 2.7 cores and its followers at 1. Three of the four
generators still fell below 15% of their load. The guess had been signature checks, and the leader's profile ruled that out:

| Share of the leader's CPU | Work |
|--:|---|
| 26% | Compaction ([ledger-compaction.md](ledger-compaction.md)) |
| 16% | Applying commands |
| 12% | `get_bucket`, two thirds of it in openraft's `ensure_linearizable` |
| 6% | Verifying transactions |

No part dominated, so the collapse had to come from costs that grow with the backlog.

## Causes and changes

| Cause | Change |
|---|---|
| One queue admitted 65,536 items of any kind to Raft, which applies in order. Disputes and migration steps put seconds of work ahead of heartbeats and decisions, and their senders had given up by then. | A queue per class, each with a bounded share of the log. A transaction waits before it is verified, so a refused or abandoned one costs almost nothing. |
| openraft wakes every waiting read at every change of its metrics, and each copies them. | One confirmation serves all waiting reads. |
| Only the leader answered linearizable reads, whose number clients determine. | Followers ask the leader for the read index and answer. Evidence and market reads get a quarter of the cores. |
| A client asked for each dispute's result every second. | It asks when an answer or the verdict is due: 3 calls instead of 11. |
| The SDK scanned all of its pending appends for each migration that it followed, and for each failed connection. | One scan serves all events, and takes at most a tenth of a core. |
| A provider that had lost its disk never finished recovering, so its rounds stayed with the ledger. | [random-faults.md](random-faults.md), finding 1 |
| A ledger node that was away for 20 s needed the whole state, because 32 MiB of log lasted 15 s. It then stayed away for 100 s. | Every node keeps the log that another lacks, up to 2 GiB on disk. The copy of the state is compressed and pipelined, and took 39 s at full size under load. |

The first version of the last change (b21c2c1) kept up to 192 MiB in memory. With several faults the log grew by 4.7 MB/s, so a partition
of 42 s just exceeded that, and the leader's memory reached 1.84 GB. Reading the synced segments back was rejected: they would then
have to be scanned at every start, and the entries are not needed after one.

The first shares gave rounds 4,096 items. At full size with six impaired providers and a repair, decisions then stopped at about 7,000/s,
although the same ledger had sustained 13,300/s without the repair. A class's throughput is its share divided by the time to apply
all shares, and migration steps and disputes cost several times as much as decisions. Providers made it worse: they cut their batches
to 32 after a slow transaction, and resubmitted rounds that were decided meanwhile. Rounds now get 24,576 items, and providers do
neither. This explanation comes from that run's counters and a smaller profile, not from a profile at full size.

In the independent check at full size, timeouts then fell from 3.5% to 0.21% of writes, with up to 9,800 decisions/s.
That run still failed: 126 receipts lapsed in buckets that had a quorum (see [the promise check](promise-check.md)).

Rejected without building:

- *Strict priorities.* A flood of submissions would then starve disputes and migrations for good. Fixed shares starve nothing.
- *Refusing reads early.* A refusal costs about half as much as an answer, and a caller that is refused returns sooner than one that waits.

## Measurements

`measure_overload` in `crates/bucketlog-ledger/tests/node/load.rs` decides 10,000 rounds/s while 6,000 client calls are always in
progress. The five nodes and the load share 8 cores, which every flood saturates. One run each, with and without the first three changes:

| Flood | Decisions before: p50, p99 | After | Calls/s before | After |
|---|--:|--:|--:|--:|
| None | 9 ms, 425 ms | 15 ms, 499 ms | | |
| `get_bucket` | 306 ms, 1.6 s | 606 ms, 1.4 s | 17,000 | 28,000 |
| `prove_record` | 2.9 s, 4.7 s | 258 ms, 516 ms | 11,000 | 5,100 |
| Creations of 8 buckets | A lookup timed out after 10 s, which ended the run | 162 ms, 452 ms | | 570 |

The 6 ms without a flood are mostly the pacing of feeds. Lookups now use every node's cores, so on one shared machine they take
more from the decisions.

Faults above capacity: 15 providers, 3 ledger nodes and the generator on 8 cores, at 16,000 operations/s of which 14,500 are writes,
with an equivocator and a wiped disk. The rates are the range of samples from 10 s after the second fault. One run each:

| Version | Buckets | Saved writes/s |
|---|--:|--:|
| 2a6ed4b | 400,000 | 200 to 5,000 |
| With the SDK's change | 400,000 | 0 to 4,300 |
| The same | 150,000 | 1,100 to 4,500 |
| All changes, and faster signature checks | 150,000 | 7,800 to 18,800 |

So the SDK's change alone gained nothing measurable while the recovery was stuck. Its evidence is the profile of a collapsed
generator, which those scans and the retry timer led.
