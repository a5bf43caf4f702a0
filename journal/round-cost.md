# The CPU cost of a round

## Problem

Three providers saved 1.5 times as many writes as NATS, and the target is 2. A better-tuned NATS later made that gap wider. They were limited by CPU: on tmpfs, or with twice as
many writes in flight, the rate rose by only 11% to 13%. Signatures have [their own entry](signatures.md). The rest of the profile was
flat. No source line had over 4%, and most samples were cache misses in allocation, hashing and copying.

## Changes

The command is that of [P3](../docs/performance.md). The machine was busy, so the server CPU per write says more than the rate.

| Change | Server CPU per write |
|---|---|
| Signature batches of 31 instead of 256; one path hash per distinct signature in the preload; room for one candidate per round instead of four; no leader ranking while the own proposal is open | 318 and 303 µs before, 268 and 266 after, in alternating runs on Zen 5. The parts were not measured separately. |
| The same without AVX-512, so without the faster verifier, and with the [client's send interval](client-send-interval.md) | 285 to 262 µs, one run each on an idle Zen 3 |
| Shared signature paths; a stored end of the log per candidate; frames sized by their predecessor | Not measured by itself. The profile attributed about 4% to these allocations and copies. |

## Larger steps did not help

With 4 threads, a provider takes about 3,000 steps per second with about 10 signatures each, and a batch of 10 costs half as much again
per signature as one of 30. Commit `4efaae3` has switches for larger steps. Three 3 s runs each, on a machine that grew busier:

| Variant | Writes/s | µs per write |
|---|---|---|
| **A shard per thread, stepping on every input** | 42,000; 41,800; 36,500 | 237; 239; 245 |
| 3 shards on 4 threads | 40,000; 43,200; 34,900 | 235; 222; 248 |
| A busy shard steps only when a sync completes | 39,500; 36,800; 21,000 | 244; 254; 271 |
| Both | 34,100; 35,100; 22,100 | 241; 261; 248 |
| At least 0.5 ms between the steps of a busy shard | 41,000; 33,500; 25,400 | 238; 264; 244 |

With a fixed number of writes in flight, each wait costs more rate than the larger batch gains.

## Shorter rounds, on paper only

A write waits for five provider steps and three syncs in series. None of these was built.

| Option | Why not |
|---|---|
| Drop the proposer's sync before its co-signature | After a restart it cannot know whether it may yield. Two such proposers and a silent third never finish the round, which is schedule 2 of the design. |
| Let the followers co-sign on three votes | A proposer could then never yield, so two proposals and a dead third primary would block the bucket. |
| Send the proposal before the proposer's first sync | Safe only with a new signed statement and a yield rule that orders a proposer's restarts. It saves one sync, which is 1.7 of the 15.7 ms of a [paced step](step-pacing.md). |
| Let a follower answer the client | Saves one step of five, but the client must send each request to two primaries. |

## Data layout of the state machine

A profile by caller put about a fifth of a provider's CPU in the protocol's own code and hashes, a fifth in the store, and up to a quarter in signatures.
Three alternating 5 s runs of `9154d6e`, with 3 providers, 30,000 buckets and 4 KiB on an idle machine without AVX-512, and one change switched off in each:

| Variant | Server CPU per write, µs | Outcome |
|---|---|---|
| All changes | 267, 278, 298 | |
| Without [locked co-signatures](locked-cosignatures.md) | 271, 293, 319 | Kept |
| Each statement's whole path is hashed, instead of only up to its common ancestor with the previous one | 273, 270, 305 | No gain, probably because batches are small. Removed; `e829c76` has it. |
| 4,096 idle buckets in memory instead of 256 | 282, 266, 289 | No gain in CPU. 256 is kept for its memory. |

`9da78eb` also keeps entry IDs and MMR nodes instead of recomputing them, finds peers by index, and skips the queue while its round is open. Those were not
measured by themselves, since runs differ by 10%. Reading messages in place and a slab of rounds were not built: the profile puts about 4% on decoding
and 3% on creating and freeing rounds.

One bucket saved 23,000 to 25,000 writes/s, with its three shards busy two thirds of the time. `2d550f2` divides the signatures of a large step among the provider's threads.

[A compact data path](data-path.md) continues this entry.
