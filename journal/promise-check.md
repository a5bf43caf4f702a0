# The independent promise check

## Problem

Every feature had tests by its author, but nothing had run them all at once at full size. A model that wrote none of the
product listed the promises of the requirements, the README and `docs/`, recorded what clients sent and received under faults, and
checked the record with [benchmarks/check_history.py](../benchmarks/check_history.py). The same model wrote the fixes below.
Another one, which wrote no product code, reviewed them and made [the second check](#the-second-check). [The third check](#the-third-check) has the current results.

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
7. **The shorter run's read-back reported violations that were not explained at the time** (see [finding 8](#findings-of-the-second-check)). Over 84,048 buckets, the generators' checker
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

## The second check

The first check could not attribute its violations, so the checker changed first
([test-changes.md](test-changes.md#the-load-generators-checker)). It now gets the faults of a running network, keeps every
violation, verdict and change of status, and tells a replica that does not answer from a write that no replica has.

Each run had 60 providers with 3 cores and 5 ledger nodes with 4, each on its own AMD EPYC virtual machine, 3,015,000 buckets and
10 s windows. For 420 s, four generators offered 44,000 operations/s (40,000 of them writes, a quarter of those deletions) and
150 migrations/s. A fifth offered 2,000 operations/s on 15,000 Zipf-distributed buckets, with 2 audits/s and 2 migrations/s, and
16 users ran the command line. The workload, the seeds and the order of faults were the same in every run. The times below are those of
run A. Those of B were 14 s later, and those of C 12 s later.

| Time | Fault |
|--:|---|
| 26 s | A provider withholds, until 436 s. |
| 41 s | Power loss on a provider, for 10 s |
| 61 s | Power loss on two ledger nodes, for 15 s |
| 83 s | A provider drops 10% of its blobs, until 436 s. |
| 108 s | A provider's disk is emptied. |
| 132 s | A provider and a ledger node are partitioned, for 20 s. |
| 163 s | A provider equivocates, until 436 s. |
| 182 s | Two providers and two ledger nodes are partitioned, for 42 s. |
| 238 s | A ledger node's disk is emptied. |
| 258 s | A provider is paused for 10 s. |
| 282 s | Power loss on all 60 providers. About 3,000 writes were saved in the last 100 ms before it. |
| 317 s | Power loss on all 5 ledger nodes |
| 344 s | A provider's disk is replaced by a copy from 46 s. |
| 368 s | Power loss on all 65 nodes |
| 394 s | A provider is killed, for 40 s. |

Up to six providers are faulty or catching up at once, so about 2.5% of the buckets have two such primaries, which is outside the
fault model for progress. A provider counts as faulty until it is ready again, or after a disk loss until no bucket lags.

| | A: 6cac915 | B: bc9da23 | C: e6c6144 |
|---|--:|--:|--:|
| Operations checked | 19.4 million | 19.4 million | 19.4 million |
| Violations that `check_history.py` found | 0 | 0 | 0 |
| Writes saved | 16.72 million | 16.85 million | 17.42 million |
| Writes not saved within 45 s | 4.2% | 3.5% | 0.21% |
| p50; p99 of saved writes, worst of the four uniform generators | 95 ms; 37 s | 70 ms; 36 s | 52 ms; 8.3 s |
| Buckets read back, of 3,008,971 with an operation | 111,815 | 397,598 | **All, from all three primaries** |
| Saved writes missing from a log that a primary returned | 0 | 0 | 0 |
| `lost_write` | 1,044 (finding 8) | 189 (finding 8) | 0 |
| `unreadable_replica` | 15,775 | 20,754 | 0 |
| `stalled_bucket`; `stalled_migration` | 331; 1,021 | 1,659; 1,398 | 0; 0 |
| `broken_migration` | 27, each for a log that no primary returned | 0 | 0 |
| `missing_evidence` | 0 | 26 | 0 |
| `lapsed_receipt` | 181,327 | 213,292 | **126** (finding 13) |
| Verdicts | 343,578 | 366,027 | 11,145 |
| Verdicts with a penalty for a provider that did not cheat | 7,690 | 0 | 0 |
| Such providers suspended | 57 of 57 | 0 | 0 |
| Slashed and evicted | The dropper and the equivocator | The same | The same |
| Command-line users' writes, all read back | 6,714 | 7,747 | 8,379 |

The read-backs of A and B ended at their limit of timed-out buckets, and started while providers were still catching up. In C all
had caught up by then, and it took 245 s. The 26 receipts of B without evidence were from the load's last 22 s. The clients' backlog of
disputes is the probable cause, which was not confirmed. Run C is on the code at the freeze. It lacks one later change, by which
an owner's migration waits longer for an offline destination.

### Findings of the second check

8. **Finding 7 showed no loss.** Run A reproduced its symptom, with 1,044 `lost_write` violations in 348 buckets. In each, all
   three reads had failed because two primaries were still catching up: the checker's read of the third needed a fresh head, and
   so a quorum. The earlier checker also counted a single primary that gave no answer as `lost_write`. With both fixed, run B still
   had 189, and its history showed that none of those 63 buckets had ever saved a write. The original 59 cannot be examined any
   more, so this explains them by their reproduction. Two more faults of the checker fit the other counts. It matched evidence to
   writes by blob hash alone, which the deletions of different buckets share (`false_evidence`). And it ended the read-back after 100
   buckets with any violation, such as a lapsed receipt. Stalled repairs (`broken_migration`) were real, and now
   [time out](repair-timeouts.md).
9. **A provider that fell behind under load did not catch up.** In run A, one with an empty disk fetched 22,000 buckets in 40 s and
   then almost none for 16 minutes, with up to 3.7 GB of memory. A partition of 20 s had the same effect. Every write to a lagging
   bucket started an attempt, and their fetches timed out in the queue ([catch-up-limits.md](catch-up-limits.md)). In run B the
   attempts were limited, but without any load a provider recovered only 145 buckets/s, because attempts that waited for a second
   lagging primary held the slots. In both runs all lagging providers finished within a minute of the end of the read-back, so
   thousands of waiting reads also slow a recovery.
10. **Answering disputes took 58% of a recovering provider's CPU** in run B, at 10 answers/s. Each search for an anchor read
    1.6 MB index blocks, 1.8 GB/s in all. The first guess was a large anchor row. It was the index's snapshot row, which followed the anchors.
11. **A ledger node needed 100 s to return from a partition of 20 s** in run A, and one with an empty disk had not returned after 300 s. The log
    held about 20 s of this load, and the copy of the 3.3 GB state was slower than the log's purge. So the next partition stopped the
    ledger for 44 s, with three nodes connected. In run B the 20 s partition healed from the log. The 42 s one still exceeded it, and the disk
    loss that followed stopped the ledger for 35 s, while three of five nodes copied the state.
12. **One withholding provider and one empty disk got every provider suspended.** In run A, receipts lapsed in the buckets that had
    both, and their third primaries were fined. All 60 were suspended or evicted within 50 s of the disk loss, and 58 were suspended again 7
    minutes after the load. A penalty now needs testimony ([false-blame.md](false-blame.md)).
13. **Open: run C still fails the checker, with 126 `lapsed_receipt` violations.** Every one of these entries was in the final log.
    In all, 11,233 receipts were not seen saved in 30 s. The others were in buckets without a quorum.

    | Count | Circumstances |
    |--:|---|
    | 109 | The receipt arrived less than 30 s before the client's timeout, so the history does not show whether it was honored in time. |
    | 12 | A primary was still catching up after the 42 s partition. 11 were saved after 30 to 40 s. |
    | 3 | One primary was Byzantine, and the receipt followed the power loss on all nodes by about 20 s. |
    | 2 | Three healthy primaries, 11 s after the ledger's power loss. **The cause is not established.** |

14. **Open: catching up is slow beside other faults.** In run C the provider with the empty disk had recovered 91% of its buckets after
    150 s, and the rest only when the withholding ended. The one that was partitioned for 20 s needed about 60 s. The two that were
    partitioned for 42 s needed 200 s, through two power losses. One of them got 16 `uncommitted` verdicts meanwhile, without a penalty.
    The ledger's wiped node returned after 100 s, and the ledger decided up to 9,800 rounds/s over 10 s.
15. **The withholding provider was never fined** in runs B and C. It was deprioritized. In C so were five honest providers, each of
    which had been partitioned or had lost its disk.

### Reviews

All of these were by reading, and none found a fault in safety.

| Change | Result |
|---|---|
| The first check's fixes: 798f70c, 84e3775, f14928f, 9662b23, 9965711, 8b8316b | They change only timing, queues and deadlines. 84e3775 drops only items that the shards repeat. |
| 87c52ec | It left a race, which its documentation stated. 80a4077 replaced it. |
| Batch verification (12b9738), repair timeouts (ec21e40), reads at ledger followers (6623baf), log retention and state copies (b21c2c1, ea878bd), catch-up limits (81d20ed, 97293fa), lost packs (1d3142d), revocation (cd36548) | No finding |
| The ledger's log archive (43485cf), policy versions (a8b6754), lost proposals (546c34b), admission shares (f35f34b), input order (e6c6144), later penalty rules (690762d, 7ca3bd1), the wait for a destination | No finding |
| Penalties (80a4077) | Guilty providers can avoid more penalties than before, for example by varying the boot ID in two conflicting signatures. [The documentation](../docs/reference/accountability.md#what-evidence-cannot-prove) lists the ways. |
| Early first co-signatures (6e5bbb3) | A provider relayed a co-signature in its own name before it had verified it. The receivers reject a forged one. f70e62e fixed it. |

## Promises

"Held" means no counterexample in the second check's runs. "Local" is a script that used only the command line on 6 providers and 3 ledger
nodes on one machine, and killed a node every 7 s during its parts on files, sync, quotas and credits.
[The documentation](../docs/reference/guarantees.md) lists each promise's tests.

| Source | Promise | Result in run C |
|---|---|---|
| Requirements | A write is saved only with a majority's checkpoint that includes it. | Held. Signatures rest on the SDK and on `bucketlog verify`, which accepted all 933 files of the users. |
| Requirements | Saved writes survive a minority crash and a migration; `guarantees.md` adds power loss on all nodes. | Held for all 17.4 million, through two power losses on all providers and 44,832 migrations |
| Requirements | One history: no gap and no two roots, also in a hand-off or cutover. | Held, in what clients verified and in all replicas. Providers' own signatures are recorded only on one machine. |
| Requirements | Reads verify, and reflect every write that the reader saw saved. | Held |
| Requirements | A receipt that is not checkpointed in 30 s yields evidence. | 10,723 evidence files verified offline, and no receipt's entry was missing from the final log. A file was not matched to each late receipt. |
| Requirements | A failed storage challenge yields evidence. | Held |
| Requirements | The new set's first checkpoint extends the old root exactly. | Held for every epoch of every bucket, repairs included |
| Requirements, README | Providers never hold plaintext. | A search of all 65 disks, limited to 15 s each, found none of the users' plaintext. |
| README, `formats.md` | Proofs and evidence verify offline, from the documented formats. | Held with `bucketlog verify`. The Python verifier ran only in the first check, before the formats changed. |
| `guarantees.md` | A retried entry is appended at most once. | Held |
| `guarantees.md` | A quorum saves writes, and overload lapses no receipt. | **Not always within 30 s** (finding 13) |
| `guarantees.md` | A fresh read includes every write that any device saw saved. | Held |
| `guarantees.md` | An old or empty disk gives no wrong answer, and is recovered. | Held, slowly (finding 14) |
| `guarantees.md` | A full or damaged disk loses nothing, and clocks do not affect order. | Not in these runs. One local run with `--random-faults --seed 201`, deletions and blobs of 4 to 256 KB had no violation in 60,385 operations (6a25e59). |
| `guarantees.md` | The ledger loses no record, and works with three of five nodes. | After two power losses on all five nodes, it had every bucket and every epoch that a client had seen. Its other records were not compared. |
| `guarantees.md` | One set is active at a time, and former primaries are released. | Held. 3,849 migrations had not finished at their clients' timeout, and all had ended by the read-back. |
| `guarantees.md` | An export is complete. | Held for 16 users, and local |
| `guarantees.md` | No honest provider is slashed, fined or suspended. | Held |
| `deletion.md` | A blob reads as deleted exactly from its delete entry on. | Held for 4.7 million deletions |
| `evidence.md`, `audits.md` | An equivocator and a provider that drops blobs are evicted. | Held, after 2 s and 40 s |
| `evidence.md` | A withholding leader stops leading. | Held (finding 15) |
| `migration.md` | An evicted provider's buckets are repaired. | Repairs ran throughout. Their end was not awaited. |
| `cli.md` | Only granted keys read or write, also after a migration, an import and concurrent grants. | Held, local |
| `marketplace.md` | The quota and the term refuse appends, an unpaid bucket stays readable, and a purchase moves its cost to the escrow. | Held, local |
| `marketplace.md` | Credits are conserved. | Held for 240 concurrent transfers, local. Earnings, fees and burned credits were not added up. |
| `files.md`, `export.md` | An interrupted `put`, old versions, `gc`, archives and `import` keep every file. | Held, local |
| `files.md`, `guarantees.md` | Two `sync --watch` devices converge and lose no edit, by subscription, across migrations. | Held for 120 conflicting files, local. The SDK's once-and-in-order delivery was not checked directly. |
| `guarantees.md` | Malformed input is refused, and stops no node. | Held for 150 altered proofs, 25 damaged archives and random bytes on each node's ports, local |
| `guarantees.md` | Release only after a challenge; no framing by a client or by two colluding primaries | Not checked |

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

## The third check

A model that wrote none of the product repeated the check with real devices.
[The documentation](release-0.3-figures.md#many-faults-at-once) has the command and the results.

### Gaps in the previous run

| [That run](real-devices.md#many-faults-at-once) | Cause | Change |
|---|---|---|
| Excused 113 late receipts | Every deadline after second 39 included a total power loss. | The total power losses come after second 129. |
| Slashed one of two cheats | The dropper cheated for 44 s, and its eviction needs about 40 s. It probably also had the excuse of the second rehearsal, below. | The cheats last 110 s. |
| Could not miss a device's evidence | Real devices in the generator collected none. | They do, and each lapsed receipt is matched with its evidence. |
| Could not see a subscription end early, or a timeout with a quorum | Not checked | The first is a violation, and the second is counted. |

### Rehearsals

| Commit | Providers, buckets | Saved writes | Findings |
|---|---|---|---|
| 89434b2 | 16, 300,000 | 609,000; none lost | About 2,600 `stalled_migration`: under load, the recovery period after a disk loss never ended, so nothing was released (fixed in c967a2b). 39 `lapsed_receipt` and 6 `missing_evidence` were faults of the [checker](test-changes.md#new-changes). 2 `stalled_bucket`. |
| 3791b90 | 30, 1 million | 2.6 million; none lost | The dropper was not slashed: incoming copies kept it in a declared lag, which excused all recent entries (fixed in b54fafe). 1 `stalled_bucket`. |

### Schedule

At 7eda8e0. Each fault on one provider hit a different one. The generators had 8 cores, and the windows were 10 s.

| Seconds | Fault |
|---|---|
| 8, 10 and 12 to 118 | Withholding, dropped blobs and equivocation. The equivocator was evicted at 13, and the dropper at 46. |
| 14 to 27 | Power loss on a provider |
| 20 | A ledger node's disk is emptied. It is back at 78. |
| 25 | A provider's disk is emptied. It has recovered at 121, once the withholding has ended. |
| 34 to 75 | A provider and a ledger node are partitioned. The ledger node is current again only at 146. |
| 45 to 55 | A provider is paused. |
| 50 to 118 | A provider's clock is an hour ahead. |
| 55 to 59 | Eight bits flip on a provider's disk. |
| 60 | A provider's disk is replaced by its copy from second 30. It has recovered at 120. |
| 65 to 85 | A provider's disk is full. |
| 70 to 110 | A provider is killed. |
| 129 to 146 | Power loss on all ledger nodes |
| 149 to 157 | Power loss on all providers |

The eight users read back all 3,092 of their appends and 2,058 files. Afterwards, two of their audits failed once because the generators' read-back
overloaded the ledger. A search of all 60 providers' disks found none of their plaintext.

### The halted bucket

All three runs had this violation, in buckets with the equivocator and an emptied or restored disk. The last run's, shortened:

```text
stalled_bucket: bucket 6040343 on [44, 33, 7]: a fresh read failed: no verified answer within 45s
  (provider 998a69c094ba: the provider is catching up on this bucket; provider 2ea3ec6f7544: the provider cannot reach enough primaries;
   provider b83326856769: the provider is catching up on this bucket)
```

It was still halted three minutes after the last fault. The likely cause, which was not confirmed from the disks: a round was decided with the votes of
those two providers, and neither has its entries any more. The ledger could void such a round. That was rejected, because a client may hold its checkpoint,
and a halt would become a fork. A salvage was not tried on these buckets.

### Limits of the check

- Providers' own signatures are recorded only on one machine. On separate machines, a fork must reach a client or a replica to be seen.
- The checker counts a provider with a lost disk as faulty until it has recovered all of its buckets. That was 96 s and 60 s, and most lapsed receipts involve one of those two.
- The checker relies on the SDK for signatures, and for anchors that show that a receipt was honored in time.
- The run was too short to collapse logs. [Random faults](random-faults.md#runs-after-89434b2) cover that.
- Later commits were only read: the client's limit after an overload (83d8ed6), and file sync in copied directories.
- The withholding provider was deprioritized, and not fined.

## The check of the nodes of release 0.4

A check, by a model that wrote none of the changes, covered the [disk confirmation](disk-confirmation.md), the [status `unreachable`](reachability.md), the connector, the upgrade,
[ledger time](ledger-time.md) and the new index. It used `dev` builds on one loaded machine, with five ledger nodes and five or six providers.
Its record and checker are outside the repository. The checker recomputes roots, deletions and policies from the formats, and was not changed.

### The record

36 runs at five commits from `6b8c180e` to `93eb8ab3` had 496 buckets, 415,535 SDK calls and 405,466 log entries. Six of them, with 54,031 calls, ran at the last commit.
Three devices per bucket appended, deleted, granted, revoked and read, and 809 migrations completed. The faults were 960 kills, 204 pauses, 135 partitions or closed ports,
243 power losses, 40 emptied, 54 restored and 32 corrupted disks, and 44 steps of ledger clocks, besides full disks and providers' clock errors. Each can hit several nodes.

| Promise | Comparisons | Violations |
|---|--:|--:|
| A saved write has two primaries' signatures | 188,359 | 0 |
| No saved write is lost, and each checkpoint has the log's root | 770,470 | 0 |
| One entry per sequence number, and no duplicate | 2,395,961 | 0 |
| A read includes the device's writes; a fresh read, everyone's | 91,192; 48,321 | 0 |
| A subscription delivers each entry once, in order | 463,281 | 0 |
| A migration continues the exact root | 779 | 0 |
| Only granted keys write; read | 405,466; 65,966 | 0 |
| A timely receipt yields no evidence | 154,955 | 0 |
| Every bucket saves and reads back from each primary after the faults | 496 | 0 |
| A refused append is not saved | | **3** |

The three refused appends, in three runs, were by a key without a grant. In each, the device's packets to one provider were being dropped, the owner granted access afterwards,
and the entry was saved 24 to 54 s after the refusal. The times fit a TCP retransmission, but no packets were captured. [The SDK's manual](../crates/bucketlog-client/README.md#errors) permits that result,
so it is not filed as a bug. Those runs count as failed, and were not repeated.

There was one verdict, without a penalty, on a provider that was challenged half a second after its disk had been restored.

### Targeted faults

| Fault | Result |
|---|---|
| One to three providers start without consent on empty directories, or on copies from a running, crashed or stopped provider, of either or both disks, with and without the ledger | 137 refusals, all with every file unchanged. In 15 starts only one of two disks was old or empty and the provider accepted it. No run lost a write. |
| 3,152 power losses at 5 to 800 ms of a start, on current, empty and old disks | No exit and no loss. Only 128 discarded a write, and none covered an extra disk. |
| 30 starts in which the volumes were mounted late | 9 served from the volumes, and 21 had exited and served after a restart. None needed consent. |
| Six starts of one or three providers on full disks | All resumed within 8 s of free space. |
| A closed or flapping port during migrations, an exit, a repair and a ledger outage | [A repair never ended](bugs/unreachable-primary-blocks-repair.md); fixed. |
| Every provider behind an HTTP proxy | [No witness answered](bugs/distant-witnesses-never-answer.md) with a delay of 1 s; fixed. |
| Witnesses with a false time | They [dated an honest provider's receipts](bugs/lying-witnesses-misdate-receipts.md); fixed. The fix for [a provider whose own clock is wrong](bugs/lying-witnesses-outvote-wrong-clock.md) followed all runs of the record. |
| A used network of 0.3, upgraded by the runbook with an open migration | No loss, outage record or verdict. Four other orders, including a return to 0.3, lost nothing. |
| The conversion of an index of 150,000 entries, with 221 kills, and on full disks | No loss. **A refused start changes the old index's directory**, and 0.3 still opened it after an unconfirmed start. |
| One ledger clock 30 minutes fast or slow through 20 elections or outages each; three outages of 40 s with restarts of providers whose clocks are an hour off | No receipt was dated more than 0.9 s before its request, or after its arrival. |

The 22 runs that used the command line instead of the SDK read back 9,593 saved appends, all correct.

### Limits of the check

- No primary was Byzantine, and no receipt lapsed, so the record says nothing about evidence for one.
- No peer lied about a position or about reachability. Those rules were only read.
- No run collapsed a log. The ledger's new refusal `FENCED` and the check of a collapse horizon were only read.
- With steps of a majority of the ledger's clocks, receipts were dated up to 3,546 s after the real time, and up to 1,779 s once outages were measured. They were not compared with ledger time.
- The record was not made with the load or the machines of the [third check](#the-third-check).

### After the last change to a provider's start

Since `119a24e7`, a provider that restarts in a ledger outage [waits unless witnesses confirm its clock](bugs/lying-witnesses-outvote-wrong-clock.md). Another model-run check repeated the record
at `b40331f7`, with the same checker. Five runs of 100 s (seeds 701 to 705) had 80 buckets, 47,168 SDK calls, 45,956 log entries and 108 completed migrations. The faults were 98 kills, 30 pauses and 42 partitions
of providers or ledger nodes, and 15 restored and 2 emptied provider disks. There was no violation and no verdict, and every bucket was read back.

| Promise | Comparisons | Violations |
|---|--:|--:|
| A saved write has two primaries' signatures | 20,986 | 0 |
| No saved write is lost, and each checkpoint has the log's root | 88,316 | 0 |
| One entry per sequence number, and no duplicate | 273,779 | 0 |
| A read includes the device's writes; a fresh read, everyone's | 10,102; 5,429 | 0 |
| A subscription delivers each entry once, in order | 53,959 | 0 |
| A migration continues the exact root | 104 | 0 |
| Only granted keys write; read | 45,956; 8,808 | 0 |
| A timely receipt yields no evidence | 17,144 | 0 |

The first three runs barely reached the change: only one provider started while a majority of the ledger was killed or paused, and the clock faults of one run had no effect, because it used the executable without fault injection.
So the last two had a fault that kills the whole ledger and restarts a provider. After 7 s, all six providers with a correct clock served, and all six with a clock that was an hour off still waited.
The receipts' times were not compared with ledger time in these runs.

## The fifth check

A check, by a model that wrote none of the changes, covered the [workers](workers.md), the links, [writer authenticators](writer-authenticators.md) and withdrawals,
[supply leases](supply-leases.md), [bulk disks](bulk-disks.md) and [online repair](footers.md). It used the previous check's checker without a change, on one loaded machine, with five ledger nodes and
five or six providers of 2 or 4 threads. The data was on tmpfs. Bulk disks had a window of 1 MiB, and the scrub an interval of 8 s. The record and the scripts are outside the repository.

### The record

| Commit | Build | Runs of 70 to 130 s | Seeds | SDK calls | Log entries | Completed migrations |
|---|---|--:|---|--:|--:|--:|
| `6ef59586` | 2 `dev`; 6 `release` without LTO | 8 | 801 to 806 | 97,420 | 119,858 | 138 |
| `93f1fc39`, with both fixes below and the shared signatures | `dev` | 3 | 811 to 813 | 38,715 | 35,008 | 49 |
| `6675dca1`, the round's last code | `dev` | 3 | 821 to 823 | 23,508 | 23,576 | 49 |

The 216 buckets met 333 kills, 49 pauses, 99 partitions, 109 power losses, 39 Byzantine periods, 15 emptied and 9 restored providers, 19 lost bulk disks, 26 lost data directories, 13 removed or truncated bulk segments,
6 drainings, and 5 sets of zeroed sectors. Each can hit several nodes. One run collapsed 9,944 entries.

| Promise | Comparisons | Violations |
|---|--:|--:|
| A saved write has two primaries' signatures | 70,972 | 0 |
| No saved write is lost, and each checkpoint has the log's root and live bytes | 328,054 | 0 |
| One entry per sequence number, and no duplicate | 1,455,480 | 0 |
| Damaged data is never served | 626,968 | 0 |
| A read includes the device's writes; a fresh read, everyone's | 34,361; 18,320 | 0 |
| A subscription delivers each entry once, in order | 210,175 | 0 |
| A migration continues the exact root | 223 | 0 |
| Only granted keys write; read | 178,268; 34,677 | 0 |
| A timely receipt yields no evidence | 57,706 | 0 |
| An honest primary passes an audit | 252 | **1** |
| Every bucket saves and reads back from each primary after the faults | 216 | **3** |

All four come from one run. In it and one other, the script destroyed a data directory 2 and 4 s after the start, before the provider had any footer. `restore-journal` refused, as it should,
and the script did not continue with the runbook's next section, so that provider stayed down. Both runs count as failed. They were repeated with the same seeds and that step, and passed.

There were six verdicts. Each evicted a provider that had been made to equivocate. Two receipts lapsed, both of a revoked guest.

### Targeted faults

30 further runs with the same checker had 47,400 calls and no violation. 27 were at `6ef59586`. They end by reading each bucket from each primary while all other providers are paused, so that no read can repair an entry.
That step failed for every provider in the first nine, because its new device needed a quorum for its first head. Those cases ran again with that corrected. The runs with the command line had one ledger node.

| Fault | Result |
|---|---|
| Two primaries lose a bulk disk while the third is down, and half of the buckets migrate | [The repair stalled](bugs/migration-stalls-disk-repair.md); fixed. It passed at both later commits. |
| A bulk disk is lost in a ledger outage, or after the provider has missed deletions, revocations and a migration; both are lost; one is emptied while in use, returns, or is an old copy | Repaired |
| `restore-journal` twice, on each primary in turn, on two at once, in a ledger outage, after a draining, after the loss of a bulk disk, and after missed deletions and migrations | Repaired. [Some bulk segments are never deleted](bugs/restore-leaks-bulk-segments.md); open. |
| `restore-journal` while a bulk disk is not mounted | [It was accepted](bugs/restore-accepts-unmounted-disk.md); fixed. |
| Zeroed sectors in the journals and bulk segments of two primaries, or a missing journal segment on both; then deletions and a migration | Repaired |
| A primary misses 20 entries in each of 1,500 buckets, and restarts in a ledger outage | Every bucket had saved a further write 11.4 s later. |
| With the command line: stores of 0.3 are upgraded with two extra disks, with 50 kills, with zeroed sectors on two primaries, or with disks that are added. Then `restore-journal`, a migration and an import follow. | In each of 4 runs, the restored provider alone returned all 144 blobs. |
| With the command line: a bucket is deleted and another imported while a primary loses its bulk disks or its data directory | Repaired, and a full audit passed. |
| With the command line, at `93f1fc39`: a paused primary holds an append that is then withdrawn, followed by a migration, an import, an emptied disk or a ledger outage | One copy, one withdrawal and no evidence in each of 4 runs. Four earlier runs withdrew nothing, because the device had used its private key. |

### Limits of the check

- No disk returned `EIO`, hung or was slow, and no store exceeded about 100 MB. A power loss reverted file contents, but no rename or removal.
- No device sent a false authenticator, and no ledger node a false head. Those features ran only as a part of every write and fresh read.
- The load was a few hundred calls a second, so `min_threads` set the number of workers, and their growth was not checked. No link was throttled, and the record does not show whether messages overtook each other.
- No provider tried to pass an audit with fetched blobs, so the leases were checked only for progress.

## The sixth check

A check, by a model that wrote none of the changes, covered the [receipt rule](receipt-timing.md), the [admission controller](admission-controller.md), the [compact journal](bytes-per-write.md), its
[parity](journal-parity.md) and [spilling](full-data-directory.md), [link selection](link-selection.md), device keys, shared folders, `mv` and WebDAV. It used the previous checker without a change, and `dev` builds on one machine
with a load average of 5 to 250. Each disk of a provider with bulk disks was its own tmpfs, which shrank to make it full. The record and the scripts are outside the repository.

### The record

| Commit | Runs of 70 to 200 s | Seeds | SDK calls | Log entries | Completed migrations |
|---|--:|---|--:|--:|--:|
| `d5fa4194` | 6 | 901 to 906 | 60,566 | 69,515 | 77 |
| `fec334a5` | 13 | 911 to 917, and 913 six more times as below | 80,713 | 92,141 | 45 |
| `975befc2`, the round's last code | 3 | 921 to 923 | 23,831 | 23,308 | 39 |

Two further runs ended early on errors in the script, and were repeated with their seeds. The 179 buckets met 211 power losses, of which 152 discarded bytes, about 250 other kills, 44 pauses, 36 partitions and 10 Byzantine periods.
Disks were emptied 15 times, restored 3 times and corrupted 10 times, and 15 data directories and 6 bulk disks were lost, 3 of them with spilled segments. Of 68 nearly full data directories, 29 had spilled when the fault ended.
Three runs had 14 providers, which departed and returned 18 times. Three started from the directories of release 0.3, with four power losses during the upgrade, and read back all 360 earlier blobs. One had 30 Mbit/s for all traffic.

| Promise | Comparisons | Violations |
|---|--:|--:|
| A saved write has two primaries' signatures | 71,747 | 0 |
| No saved write is lost, and each checkpoint has the log's root | 337,440 | 0 |
| One entry per sequence number, and no duplicate | 1,029,052 | 0 |
| Damaged data is never served | 486,097 | 0 |
| A read includes the device's writes; a fresh read, everyone's | 35,104; 18,321 | 0 |
| A subscription delivers each entry once, in order | 218,385 | 0 |
| A migration continues the exact root | 154 | 0 |
| Only granted keys write; read | 184,629; 37,488 | 0 |
| A timely receipt yields no evidence | 59,236 | 0 |
| An honest primary passes an audit | 345 | 0 |
| Every bucket saves and reads back from each primary after the faults | 179 | 0 |

One receipt lapsed, with evidence and no penalty. Its provider was restored from an old copy while the other two primaries' disks were full.

Ten runs also wrote batches of 1,000 entries to six further buckets, outside the record. One entry of each batch was read from each primary and appended again, and all 833 kept their positions.
**Two of these runs had 1,947 and 1,340 verdicts on late saves,** all with an exemption and without a penalty. Both had starved processors, frequent restarts and a `dispute_retention` of 3 s, which is below the dispute window.
Four starved runs with the default retention, two of them with the same restarts, had none, nor did two runs with 3 s and free processors. So expired anchors are the likely cause, which was not confirmed.

### Overload

`bucketlog-bench run --providers 4 --ledger-nodes 3 --provider-setting threads=1 --buckets 2000 --sessions N --subscribers 20 --duration 40s --overload` ran with all nodes on two shared cores.
A provider lost power at 10 s, another was paused at 20 s, and the ledger's leader was killed at 28 s, each for 3 or 4 s.

| Commit | N | Saved | Unsaved | Violations |
|---|--:|--:|--:|---|
| `fec334a5` | 150 | 40,758 | 3,161 | None |
| `975befc2` | 400 | 115,441 | 659 | **Two lapsed receipts**, without a verdict |

Both receipts arrived 32 ms before the power loss was due, and their writes were seen saved 32 and 39 s later. That fits [the open bug](bugs/device-overload-lapses-receipts.md). The run counts as failed, and was not repeated.

### The command line

The first runs with shared folders used a build from before their last commits. A mark † means that the scenario also passed at `975befc2`.

| Scenario | Result |
|---|---|
| † A copy of a revoked device's profile runs 19 commands, and tries again after a migration, a restart of all nodes, in a ledger outage, and after an import with and without `--roll-back` | All were refused. It decrypted no later file from an archive, nor did its guest. |
| † Three devices and a guest append while six more are revoked in turn, under migrations, kills and pauses | In three runs, all 2,135 saved appends read back once. None that a revoked device began afterwards was saved, and those devices decrypted none of 216 later blobs. |
| 70 revocations; a device empties the account, lowers the plan, or exhausts the pairings; two devices revoke each other; all providers are down during a revocation | The phrase always revoked and enrolled, and new devices read the earliest files. The manual's limit on pairings was twice the real one; corrected. |
| † Profiles and nodes of release 0.3 are upgraded, and then enroll, revoke, rename, share and import | No loss |
| † Shared folders with revoked devices, `unshare`, a migration, a ledger outage, imports and `rm`; `share`, `accept`, `import` and `unshare` are killed while two users write; an import interrupts `put -` | No saved file was lost, and no removed member read a later one. |
| Two users' `sync --watch` in one folder through such faults; `mv` out of it while a member edits | Both directories had the expected files, and no edit was lost. |
| † `mv` out of a shared folder is killed and repeated | [It failed or nested a copy](bugs/interrupted-mv-out-of-share-nests.md); fixed. |
| † WebDAV uploads, moves and range reads through a migration, a revocation, outages, `gc` and an import | No loss or wrong answer. With port 0, an import changed the port; fixed. The port still closes briefly then, which refused two requests in one of three runs. The parts of a reply to several ranges are separated by LF, not CRLF. |

### Limits of the check

- No index had more than 3 runs, so no tier was merged. Only merges of the whole index after a migration ran, and no fault was aimed at one.
- No disk returned `EIO` or hung, and no bulk disk was drained. A power loss reverted file contents, but no rename or removal. The stores of release 0.3 were small.
- The one equivocation led to no verdict, so it may have had no effect. No clock was wrong.
- Revoked devices used the unchanged program, and no primary helped them. The browser, the bindings and company payers were not tried.
- The group commit, the delayed checkpoints and the new TLS and signature code ran only as a part of every write, on one kind of processor.

## After the release of 0.4

Independent model-run tests checked two records of clients' requests against the promises. Neither had a lost, doubled or forked write, or a stale read.

| Commit | Runs | Calls | Faults | Result |
|---|---|---|---|---|
| `58456af7` | 13 | 290,163, and 3,421 commands | 357 | [One batch order](bugs/forwarded-batch-is-reordered.md) was wrong. A check of two accounts' balances fired twice by about 0.00002 credits, probably for refunds of repairs; that is not confirmed. |
| `d742b9d1` | 2 | 17,248 | 97 | No violation |

## After the last fix since 0.4

A model that had written none of the product extended the record with credits, revocations, shared folders, files on four devices, clock steps and changes of the ledger's nodes under disk errors.
Each run has nine schedules with the same seeds, on one busy machine with the nodes' data mostly in memory. The checkers detect all 118 planted violations.

| Commit | Events | Faults | Result |
|---|--:|--:|---|
| `75d3c4c4` | 38,860 | 203 | No violation. Other schedules found [a transfer from the wrong account](bugs/unlisted-device-transfers-from-own-account.md). An earlier run on disk had timeouts and a hung `get` at a load average near 1,000, and that `get`'s schedule was not repeated. |
| `e9066d93` | 38,633 | 189 | [A sign-up was wrongly rejected](bugs/sign-up-limit-is-zero-without-providers.md), which is still open. It crashed the checker, which now handles it. |
| `52911013`, with the last fix | 44,043 | 207 | No violation |

Of 324 listed promises, the last record checks 135 and scripts check 34, many only in part. **155 are not checked.** No schedule has an overload, a bulk disk, a reboot, an unpaid bucket, the daemon, WebDAV, a browser, or a lying
primary other than one that discards blobs. A second model restored a dropped check that a refused append is never saved. It also found two checks too loose, which are unchanged: the schedule with clock steps has no upper
bound for a receipt's time, and the schedule with a slash excuses every verdict against that provider.

| Other check | Commit | Result |
|---|---|---|
| The 207 scripts of the bugs of 0.4 | `52911013` | 203 pass. One shows [an open bug](bugs/witnessed-primary-has-no-link-to-restarted-peer.md). Three no longer apply: [one](bugs/moved-folder-shadows-versions-of-its-path.md) meets a new refusal, and the setups of [two](bugs/queued-edit-is-saved-twice-after-key-change.md) [others](bugs/lapsed-double-plan-is-never-lowered.md) no longer reach their triggers. |
| The 231 [scripts of the bugs of 0.2](original-reproductions.md) | 143 on `75d3c4c4`, 88 on `52911013` | All pass. Two programs needed the new signature of `StatementBatch::sign`, and one script `init --use-phrase`. Three others had first failed at a load average of hundreds. |
| The 15 scripts of the file failures of 0.1 | `52911013` | All pass. |
| An upgrade of a used network of 0.4 by the changelog, with writers, and two restarts | `e9066d93` | 1,089 checks pass, and no write failed. |
| `scenario handoff`, `faulty-primary`, and `migration --scale 0.2` | `52911013` | No violation and no unsaved write, at load averages of 70 to 100. The slowest writes took 2.4 s, 1.1 s and 0.13 s. |
| All 20 fuzz targets, for 120 s each | `52ab402e` | No failure, in 10,290 to 2.2 million inputs each |
| The mutations | `75d3c4c4` | All 164 are caught. For 18 of them, only tests in `real_stores` failed, and those failures were not read. |
| 66 end-to-end tests of late writes, fixtures, ledger nodes and access, on 2 cores without root | `268d015d` | 48 passed and none failed in the 400 s that the run had. The full suite was not run that way. |
