# The independent promise check

## Problem

Every feature had tests by its author, but nothing had run them all at once at full size. A model that wrote none of the
product listed the promises of the brief, the README and `docs/`, recorded what clients sent and received under faults, and
checked the record with [benchmarks/check_history.py](../benchmarks/check_history.py). The same model wrote the fixes below,
so nobody has reviewed those independently.

The script shares no code with the load generator's checker. Nine alterations of a real history each made it fail: a changed
root, sequence number or blob, a removed write, two stale reads, a false and an ignored deletion, and a short first checkpoint.
It sees only the history, so signatures and proofs rest on the SDK, except for the files that the Python verifier checked.

## Runs

All ran on virtual machines with AMD EPYC processors, whose traffic passes through tunnels on the same cores.

**Full size.** 60 providers with 3 cores and 5 ledger nodes with 4, each on its own machine; 3,015,000 buckets; 10 s windows.
For 480 s, six generators offered 44,000 operations/s (40,000 of them writes, a quarter of those deletions), 150
migrations/s and 2 audits/s, and 24 users ran the command line. Times are those of the first run. The second's were 15 s later.

| Time | Fault |
|--:|---|
| 116 s | A provider withholds, until the end. |
| 136 s | Power loss on a provider, for 10 s |
| 156 s | Power loss on two ledger nodes, for 15 s |
| 176 s | A provider drops 10% of its blobs. |
| 236 s | A provider's machine is replaced, with an empty disk. |
| 261 s | A provider and a ledger node are partitioned, for 20 s. |
| 291 s | A provider equivocates. |
| 306 s | Two providers and two ledger nodes are partitioned, for 42 s. |
| 410 s | A ledger node's machine is replaced. Then a provider is paused for 10 s. |
| 465 s | Power loss on all 65 nodes |

| Run | Operations checked | Violations that `check_history.py` found | Writes not saved within 45 s | Lowest rate outside the power loss | Evicted |
|---|--:|--:|--:|---|---|
| 05d4dab | 21.2 million | 0 | 11% | Almost 0, for 45 s | The equivocator and the dropper |
| 9662b23, with fixes 1 to 3 | 20.2 million, of five generators | 0 | 6.7% | 73% of the load | The same |
| 72a335e with fix 5, shorter | 8.8 million | 0; **but see finding 7** | 0.1% | 89% of the load | The same |

The shorter run had 615,000 buckets and 200 s of the same load. It had the three cheats from 5 s and 50 s on, an emptied provider disk
at 30 s, the 42 s partition at 66 s, and power loss on all nodes at 166 s. The lowest rates come from one generator's samples.

The generators' read-back from all three primaries was stopped unfinished in the first two runs. The survival of saved writes
therefore rests on the later operations in the history, and on the command-line users, who read back all 5,949 and 5,648 of
theirs. In the first run, the Python verifier accepted their 227 proofs, 53 continuity proofs and 40 evidence files; all 46
receipts of writes that they abandoned were honored in the end; and six providers' disks held none of their plaintext.

**Random faults**, with all nodes on one 8-core machine: `bucketlog-bench run --random-faults --window 5s --read-fraction 0.2
--max-live-blobs 20 --blob-size 64..1024`, and 3 migrations/s. `check_history.py` found no violation in any.

| Seed | Commit | Providers, buckets, operations/s | Duration | Slowest write | The generator's checker |
|---|---|---|--:|--:|---|
| 102, 104, 106 | c919c30 | 6, 300 (Zipf 0.99), 3,000 | 300 s each | 3.4 s | No violation |
| 105 | c919c30 | 9, 5,000, 2,000 | 300 s | 34 s | **2 lapsed receipts** (finding 1) |
| 105 | 23578a0 | The same | 300 s | 30 s | No violation |
| 105 | 23578a0 with fix 1 | The same | 300 s | 2.6 s | No violation |
| 101 | c919c30 | 6, 2,000, 1,500 | 30 min | 45 s, the timeout | **494 lapsed receipts** (finding 6) |
| 103 | 9662b23 | 9, 5,000, 2,000 | 300 s | 2.5 s | No violation |
| 107 | 9662b23 | 12, 5,000, 1,500 | 840 s | 4.0 s | 4 unexpected exits, from the port overlap below |
| 105 | 8f1fd51 with fix 5 | 9, 5,000, 2,000 | 220 s | 2.3 s | No violation |

Two starts failed before any load, because these machines' ephemeral ports overlap the local cluster's range.

**Simulation.** At c919c30, 100,000 seeds and 20,000 with deletions passed, and 1 of 100,000 with `--migrations` failed
(finding 3). At 9662b23, 100,000 with and 100,000 without `--migrations` passed. 41 of 43 mutations were caught (finding 4).

## Findings

1. **The ledger feed fell behind without bound.** After an eviction, writes to repaired buckets waited 10 to 34 s. The first
   guess was the queue of migration steps, but that holds only about 3 s of work. The clue was providers that could not answer a
   challenge on a bucket for which they had signed: challenges arrive with heartbeats, and activations in the feed. The ledger
   sends one batch per commit, and a provider waited for a step of every shard after each. It now merges the batches that
   have arrived. With the same seed, p99 fell from 11.4 s and 8.7 s to 0.8 s.
2. **An overloaded ledger stopped the healthy buckets too.** With five or six faulty providers at once, more rounds needed the
   ledger than its leader could decide. Their appends took every slot of the providers' append limiters. The few that were saved
   were slow, so the limits stayed low, and for 45 s the network saved almost nothing. An append now holds its slot for 1 to
   2 s at most.
3. **A retired bucket kept a queued entry for good**, if its provider lost power just after it retired with a proposal that had
   lost to the seal. That cost a timer and a queue slot, and no data.
4. **Two mutations survived**, `lost_forward_is_not_repeated` and `unverified_vote_submitted`, also through 30,000 seeds. A new
   scripted schedule fails under each. Two other patterns no longer matched the source.
5. **The ledger collapses under several faulty providers.** In the second run it fell behind from 230 s on, with a withholding
   provider, a repair and 150 migrations/s. At 380 s it decided no round in a 3 s sample, and calls took over 10 s. Providers
   resubmit a stale queue in full batches, callers repeat each request five times a second, and clients then poll for the
   verdicts on their lapsed receipts. The run ended with 178,204 verdicts, most of them against honest providers. The 31 that were
   sampled in the first run carried no penalty. After a slow transaction, a provider now drops its stale queue and shrinks its batches, and retry
   delays grow with a call's age. The shorter run then showed no collapse, and ended with 1,849 verdicts. It had a fifth of the
   buckets and no ledger replacement, so **the fix is unconfirmed at full size**. The polling is unchanged.
6. **The 30-minute run failed, and was not repeated after the fixes.** 13,927 of 2.16 million writes timed out, and 494 receipts
   lapsed on buckets that the checker credits with a quorum. The examples shown date from 1,416 to 1,474 s. By then the schedule
   had made all six providers equivocate, so all were evicted and none could lead. The cause is not established. Findings 1 and 2
   apply to that commit. Also, the schedule allows 10 s for a disk recovery whatever the size of the logs, and the checker counts
   a recovering provider as correct. The read-back stopped after 646 of 2,000 buckets, at its limit of failed ones.
7. **Open: the shorter run's read-back reported violations that are not explained.** Over 84,048 buckets, the generators' checker
   counted 59 `lost_write`, 198 `broken_migration`, 32 `false_evidence` and 1,757 `lapsed_receipt`. A report keeps only its first 20
   descriptions, those that were kept are all of lapsed receipts, and the machines were released before the counts were read.
   With `--network`, that checker knows of no fault. It counts a lapse during the partition as a violation, a primary that
   returns no log as `lost_write`, and a repair that is open for 90 s as `broken_migration`. The dropper was still dropping and
   the equivocator still equivocating, which could explain the last two, but **that is a guess**. The histories show no loss, and
   the command-line users read back all 3,015 of their writes. Repeat the run with the cheats ended before the read-back, and keep
   descriptions of each kind.

   A smaller run on one machine had the same kinds of fault, apart from the power loss on all nodes, and ended the cheats before the
   read-back (f6fb14a, 20 providers, 10,000 buckets, 2,000 writes/s and 1,200 migrations in 60 s). Reading back 7,391 buckets found no
   `lost_write` and no `broken_migration`. That agrees with the guess and does not prove it. The run did fail, with 138
   `lapsed_receipt` and 123 `false_evidence`. Of the 20 kept descriptions, 18 are of buckets that had both the withholder and the emptied
   disk, one had the emptied disk and a partition, and one is not explained. So a bucket with two faulty primaries stalls, and
   yields evidence against providers that did not cheat. Whether those verdicts carried a penalty was not checked.

   The suspected cause does produce the symptom. With one provider of 8 dropping 10% of its blobs, and a second generator that used
   `--network` and so knew of no fault, that generator's read-back counted 215 `lost_write`. The kept descriptions all say that one
   and the same provider returns no log. The original run's 59 remain unattributed.

## Promises

"Held" means no counterexample in the runs above. "Not checked" promises have only their authors' tests, which
[guarantees.md](../docs/guarantees.md) lists.

| Source | Promise | Result |
|---|---|---|
| Brief | A write is saved only with a majority's checkpoint that includes it. | Held; signatures checked independently for 227 proofs |
| Brief | Saved writes survive a minority crash and a migration; `guarantees.md` adds power loss on all nodes. | Held in every history and under random faults. **Unresolved** in one read-back (finding 7). |
| Brief | One history: no gap and no two roots, also in a hand-off or cutover. | Held |
| Brief | Reads verify, and reflect every write that the reader saw saved. | Held |
| Brief | A receipt that is not checkpointed in 30 s yields evidence. | Held for the command-line users, some of whose evidence took minutes. Not matched up for the generators' receipts. |
| Brief | A failed storage challenge yields evidence. | Held |
| Brief | The new set's first checkpoint extends the old root exactly. | Held in the histories and 53 continuity proofs; see finding 7 |
| Brief, README | Providers never hold plaintext. | Held, on six disks |
| README | Proofs and evidence verify offline, from the documented formats. | Held |
| `guarantees.md` | A retried entry is appended at most once. | Held |
| `guarantees.md` | Three responsive primaries save writes. | **Broken** (findings 1 and 2), then fixed |
| `guarantees.md` | Two primaries and the ledger save writes. | **Broken** while the ledger is overloaded (finding 5) |
| `guarantees.md` | Overload lapses no receipt. | **Broken** if the ledger is what is overloaded (findings 5 and 6) |
| `guarantees.md` | A full disk loses nothing, and clocks do not affect order. | Held under random faults |
| `guarantees.md` | A fresh read includes every write that any device saw saved. | Held |
| `guarantees.md` | An old, empty or damaged disk gives no wrong answer, and is recovered. | Held |
| `guarantees.md` | The ledger loses no record, and works with three of five nodes. | No effect of a loss was visible to clients. Its records were not compared. |
| `guarantees.md` | One set is active at a time, and one old primary cannot keep a bucket. | Held in the histories; **unresolved** in finding 7. Migrations timed out while the ledger was overloaded. |
| `guarantees.md` | An export is complete. | 68 exports verified |
| `deletion.md` | A blob reads as deleted exactly from its delete entry on. | Held |
| `evidence.md` | An equivocator is convicted from its signatures, and evicted. | Held |
| `evidence.md` | A withholding leader is suspended. | Held |
| `evidence.md` | No honest provider is slashed. | None was evicted. Many got verdicts (finding 5), and some were suspended. 32 verdicts are unexplained (finding 7). |
| `audits.md` | A provider that drops blobs is caught and evicted. | Held, at 10% |
| `migration.md` | An evicted provider's buckets are repaired. | Held under random faults. Unfinished when the full-size runs ended. |
| `formats.md` | The page suffices to write a verifier. | Held: both verifiers agreed on 2,737 cases at the first attempt |
| Others | Subscriptions; access control; release only after a challenge; framing by clients; malformed input; quotas, payments and conservation of credits; files and sync; import | Not checked |

## One provider per machine

The highest rate with a p99 of at most 100 ms, at c919c30 with default settings: 3 cores per provider, blobs of 64 to 4,096 bytes,
20,000 buckets per generator, and one 10 s run per cell. Each cell is the worst generator's p99 in ms. The target of 120,000
writes/s with 60 providers is **missed**: the rate lies between 39,000 and 60,000.

| Providers | 15,000 | 18,000 | 30,000 | 39,000 | 45,000 | 60,000 | 120,000 | 180,000 | 240,000 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 15 | 97 | | 146 | | 218 | | | | |
| 30 | | | 128 (one generator) | | 165 | 184 | | | |
| 60 | | 43 | | 61 | | 152 | 328 | 546 | 975 |
| 60, `threads = 1` | | | | | | 195 | 351 | | |

At 300,000 offered, 60 providers saved about 245,000/s, and 0.7% of the writes reached that run's 10 s timeout. At 39,000/s the
tunnels already took 0.7 of each provider's 3 cores. The networks of 15 and 30 ran at the same time.

On 4-core machines, a bucket of 11.1 GB moved in 78 s (143 MB/s) while it took 200 writes/s. The slowest write took 263 ms.
