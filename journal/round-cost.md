# The cost of a round in the state machine

## Problem

Three providers need about 160 µs per write for twice NATS's rate, and take over 200. In a profile of them, `bucket` and `table` had 13% of the samples,
`memmove` 8%, the allocator 7% and SHA-256 5%. The [plan](data-plane.md#the-rounds-state) was at most 25 allocations per write, and 20 µs.

## Measurement

One thread drives three `ShardGroup`s with real stores and without sockets. About 600 writes of 4 KiB are in flight, each to an idle bucket.
It counts that thread's allocations and CPU time within the steps, which include the signature checks and the store's calls.

```sh
cargo test --release -p bucketlog-store --test round_cost -- --ignored --nocapture
```

The steps made 52 allocations per write, and decoding the peers' messages 16. The plan's 82 are those of whole providers, so the two counts are not comparable.
A shorter run is a test, which allows 35 in the steps.

## Changes

The allocations are those of the shorter run, before it was cut to 4,000 writes. The times are from a development build on a machine with a load average near 60. The variants ran at the same time, twice each.

| Change, in addition to those above it | Allocations | µs in the steps |
|---|--:|--:|
| None | 51.6 | 166, 168 |
| An update reuses the lists of `Pending`, keeps short lists inline, and copies the log's end with room for a peak | 38.6 | |
| A round with one entry has no tree, copies its entry once and reuses a queue | 32.7 | 161, 164 |
| A follower hashes a proposal once, instead of twice and once per entry | 32.7 | |
| Steps prefetch the next 8 buckets, and evict 8 at a time | 32.7 | 144, 146 |

**The wrong guess was that allocations and the checks in `Bucket::advance` are the cost.** Removing two fifths of the allocations gained 3%, and `advance` itself had 0.3% of
the providers' samples. The samples were in whichever function first read a bucket, its round or its candidate. The likely cause is that a step's blobs evict those from the CPU's cache,
and the pointers between them make the misses serial. The machine has no hardware counters to confirm that, but prefetching a group of buckets, one level of pointers at a time, gained more than the rest together.

**No gain has been measured in a release build or in whole providers.** One attempt on an idle machine built too many variants, and timed out before its first run.
Before the changes, the release build took 117 and 127 µs in the steps on the busy machine. The group length of 8 is a guess.

## What remains

The target of 25 allocations is missed. These are sampled counts per write, from before the changes, at the sites that did not change.

| Site | Allocations |
|---|--:|
| The log's peaks: loading a bucket, the candidate's end and the store's copy | 9 |
| Paths of own statements, of unlocked co-signatures and of the reply | 7 |
| The encoded `Pending` that the store keeps | 4 |
| Lists of authenticators | 2 |
| The status of transmissions | 2 |

Not built, because each had about 1% of the samples or less: a timer wheel, a slab in place of the table, and flags in place of the checks in `advance`.
The largest uses of SHA-256 are the statements' paths and the anchor's leaf, which the formats require.
Every empty `InclusionPath` shares one static `Arc`, whose count all workers change. Its cost has not been measured.
