# Thirty minutes of random faults

## Problem

At c919c30, seed 101 ended with 13,927 timeouts and 494 lapsed receipts, all from about 1,400 s on, and the cause was not known
([promise-check.md](promise-check.md), finding 6). The command, on a virtual machine with 8 AMD EPYC cores:

```sh
bucketlog-bench run --random-faults --seed 101 --providers 6 --buckets 2000 --rate 1500 --duration 30m --migrations 5400 \
    --window 5s --read-fraction 0.2 --max-live-blobs 20 --blob-size 64..1024
```

## What the schedule does

By 1,240 s all six providers have equivocated. Repair has by then moved every bucket to the last three that were evicted, so each
later fault on one of those hits all 2,000 buckets. One of them loses its disk at 1,262 s, and another at 1,363 s.

The first guess was that nobody leads once all are evicted. That was wrong: a primary with no active peer proposes by itself.

## Findings

The repeat at 2a6ed4b had no violation, but only narrowly. For seconds at a time it saved 2% of the load while one provider was
faulty, which the fault model does not allow.

1. **A recovery under load hardly advanced.** The provider that was wiped at 1,363 s took 164 s, and almost none of its buckets
   finished in the first 70 s. Every later fault was therefore a second one, which stopped those buckets until it ended. Each
   write to a lagging bucket started an attempt, without limit, and a fetch's timeout included its wait for a slot. Most fetches
   were cancelled just after they started. Attempts are now limited (81d20ed). The failure at c919c30 falls in the same
   period, when that commit's feed also fell behind, so this is its likely cause. Its logs were not kept.
2. **The SDK treated an evicted primary like a failed one.** With all three evicted it kept choosing the first, also while that
   was down, and waited four times as long before it left it. It now prefers any primary that answers.
3. **A local cluster's ports could be ephemeral ones**, on a host with a range other than the default. An outgoing connection
   then took a stopped node's port. The allocator now reads the range.

## What an evicted provider does

| Option | Outcome |
|---|---|
| It stops serving at once | Rejected. A bucket with no replacement would lose its quorum, and its owner would pay for the provider's fault. |
| It serves until it is replaced, and is the last choice as a leader | Chosen. Safety never depended on the leader. It does need at most one Byzantine primary in a round, which no policy can restore once all three have equivocated. |

## Runs

Each run used one 8-core VM, with `--window 5s --read-fraction 0.2 --max-live-blobs 20 --blob-size 64..1024` and 3 migrations/s.
The shape is providers, buckets and operations/s.

| Seed | Commit | Shape | Load | Slowest write | Result |
|---|---|---|---|---|---|
| 101 | 2a6ed4b | 6, 2,000, 1,500 | 30 min | 10.9 s | No violation. One recovery took 164 s. |
| 101 | 13cb27f | same | 30 min | 4.4 s | No violation. |
| 101 | e6c6144 | same | 30 min | 4.4 s | No violation. 2,159,385 saved, all six providers evicted, 837 migrations completed and 4,563 aborted. |
| 202 | 7eb0f66 | same | 20 min | 5.8 s | No violation. |
| 404 | 43485cf | same, no deletions | 8 min | 2.0 s | No violation. |
| 303 | 7eb0f66 | 12, 30,000, 2,000 | 19 min | 45 s | **Failed:** 626 lapsed receipts and 210 timeouts. |
| 303 | e6c6144 | same | 19 min | 31.1 s | **Failed:** 1 lapsed receipt and 1 unfinished migration. |

Seed 303 saturates the VM's CPUs, and `--max-disk` ended its load before the planned 25 minutes. Neither run had a safety violation.
In the first, a provider was still recovering from disk damage when a second was wiped. 97293fa went in between the two runs.

The cause of the remaining lapse is not established. The bucket was on providers 4, 8 and 3. The receipt came at 553 s and the
write was saved at 584 s. Provider 3 had bits flipped at 495 s and withheld from 553 to 557 s. Provider 4 was paused at 551 s,
and a ledger node was wiped at 541 s.

## Runs after 89434b2

The options are as above, on one 8-core VM each. No run had a violation. A shape with sessions used real devices.

| Seed | Commit | Shape | Load | Saved writes | Slowest write |
|---|---|---|---|--:|--:|
| 101 | 89434b2 | 6, 2,000, 1,500 | 30 min | 2,159,385 | 20.7 s |
| 303 | 89434b2 | 12, 30,000, 2,000, which failed above | 19 min | 1,767,021 | 38.7 s |
| 303 | 89434b2 | 12, 5,000, 80 sessions/s | 30 min | 918,314 | 5.5 s |
| 505 | 3791b90 | With `history_retention` of 10 s | 12 min | 1,151,792 | 5.7 s |
| 101 | 7eda8e0 | 6, 2,000, 1,500 | 30 min | 2,159,385 | 3.8 s |
| 303 | 7eda8e0 | 12, 5,000, 80 sessions/s | 20 min | 609,992 | 5.2 s |
| 404 | 7eda8e0 | 9, 500, 80 sessions/s, with 9,150 collapse entries | 15 min | 455,926 | 6.7 s |

Seeds 202, 404, 606, 707 and 808 passed on commits in between. They added collapsed logs, contended buckets and blobs of up to 256 KiB.

`scenario faulty-primary --behavior equivocate` **failed** at 89434b2: 14,287 of 300,000 writes timed out, because devices' epoch lookups overloaded the
ledger after the eviction. 9feac90 fixed that. At 7eda8e0, all 50,000 buckets kept saving, and the slowest write took 3.5 s.
`scenario handoff --generator-threads 3 --generator-cpus 0-2 --server-cpus 3-7` passed with at least 6,097 writes in flight at each boundary. Without
pinned cores, the generator did not reach 5,000.

## A run at `9f4cbda`

`bucketlog-bench run --rate 2000 --read-fraction 0.1 --window 5s --duration 30m --migrations 5000 --random-faults --seed 7` had no violation
in 1.57 million operations and 625 completed migrations. Another 1,557 migrations were rejected or aborted. The slowest write took 5.9 s.
The faults ran for 30 minutes, but the load ended after 13, when the cluster reached its `--max-disk` of 16 GB.

## A run at `b06694c`

The same command with `--rate 1500` ran for all 30 minutes, with the cluster on tmpfs, and had no violation in 2.7 million operations. Every write was
saved, the slowest in 3.1 s. There were six slashes, and no false evidence.
