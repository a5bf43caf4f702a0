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

