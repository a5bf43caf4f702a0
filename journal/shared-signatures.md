# Fewer checks of providers' signatures, and what a check costs

## Problem

With [writer authenticators](writer-authenticators.md), a write on 60 providers still needs 4.8 signature checks, and 3.6 of them are of providers. A link there has so few messages that
most statements have a batch signature of their own. The [roofline](write-roofline.md) also found that a check takes 1.8 to 3.4 times its unit cost, for an unknown reason.

## Sharing signatures

| Change | How |
|---|---|
| Sign a delayed checkpoint again | `DelayedCheckpoints` keeps it for up to 25 ms, and every batch meanwhile has its statement. It leaves with the latest signature when its follower gets any other message. No recipient has to be predicted, at the cost of a few hashes per step. |
| Use the lock that is verified anyway | The first stage of a step waits for a round's second vote. It verifies that one only if neither vote's batch is cached or in the same stage. `VoteLock::is_preferred` is gone. |

The delay was the only use of the links' lazy flush apart from `Resolved`, so that mechanism and `Output::Send::is_urgent` are deleted.

A second signature adds no liability. It is of the same statement, incarnation and start, and a signer is liable only for the rounds before it.

One binary with a switch for each change ran on an idle 32-vCPU machine without AVX-512, four times in turn. Each cell is the median and the range, per write.

```sh
bucketlog-bench run --providers 60 --buckets 100000 --generator-threads 6 --warm-up 2s --duration 8s --rate 40000
```

| Changes | Checks | µs in checks | µs of server CPU | p99 in ms |
|---|--:|--:|--:|--:|
| None | 4.77 (4.63 to 4.84) | 138 (137 to 144) | 493 (484 to 501) | 63 to 136 |
| Signing again | 4.22 (4.06 to 4.27) | 131 (129 to 132) | 488 (486 to 492) | 56 to 86 |
| The choice of the lock | 4.63 (4.43 to 4.64) | 133 (132 to 136) | 490 (483 to 496) | 62 to 131 |
| **Both** | 4.02 (3.92 to 4.05) | 125 (124 to 125) | 487 (484 to 489) | 58 to 73 |
| Both, with a delay of 50 ms | 3.86 (3.85 to 4.04) | 121 (120 to 131) | 482 (476 to 483) | 63 to 136 |

Each change lowers the checks and their time beyond the range. The server's CPU time falls by 6 µs, which is within the range, where the estimate was 32. Three guesses were wrong:

- Steps are long enough that statements already shared signatures: the count without the changes is 4.8, and not 6.2.
- A removed check saves 17 µs and not 29. The time per remaining check rose from 29 to 31 µs, probably because the verifier already merged the terms of one signer within a batch.
- Saved time shortens the steps, which then batch less.

With three providers nothing changes: 1.42 checks either way, and 241 to 244 µs against 244 to 254.

| Not adopted | Reason |
|---|---|
| A delay of 50 ms | It gains 5 µs, and a read or a subscription at a follower can then wait twice as long. That was not measured. |
| Delaying a received checkpoint for a fuller batch | Not built. It helps only batches under 8, which have at most 1% of the signatures here in most runs. With three providers a checkpoint needs no check of its own. |

The changes passed the same 100,000 simulator seeds as the authenticators, and two mutations. The simulator's nodes share one signature cache, so it does not show which lock a proposer verifies.

## Why a check exceeds its unit cost

A temporary histogram recorded each batch's size and thread CPU time in the providers. Each cell is the share of the signatures, and the µs per signature.

| Batch size | 1 | 2 to 4 | 5 to 7 | 8 to 15 | 16 to 31 | More |
|---|--:|--:|--:|--:|--:|--:|
| 3 busy providers, without AVX-512 | 3%; 63 | 16%; 46 | 18%; 38 | 34%; 34 | 24%; 33 | 5%; 31 |
| 60 providers, without AVX-512 | | | | 2%; 33 | 62%; 32 | 36%; 31 |
| 12 providers at 6,000 writes/s, with AVX-512, on a loaded machine | | 2%; 43 | 13%; 39 | 68%; 30 | 16%; 24 | |

Without AVX-512 there is no anomaly. A check costs 1.15 to 1.25 times the unit cost of its batch size, which was measured with 12 of 32 vCPUs busy. The large factor belongs to AVX-512, and this loop reproduces it, in median µs per signature:

| Batch size, with AVX-512 | 1 | 4 | 5 | 8 | 15 | 31 |
|---|--:|--:|--:|--:|--:|--:|
| In a loop | 37 | 18 | 19 | 14 | 12 | 6 |
| After writing 4 MiB, which evicts the core's caches | 43 | 22 | 20 | 13 | 24 | 10 |
| After a sleep of 4 ms | 70 | 31 | 44 | 30 | 28 | 15 |

Two factors multiply. The roofline assumed batches of 31, where sparse links have about 10, which doubles the cost. And the first work after a sleep takes 1.7 to 2.5 times as long on this virtual machine, with either library and at
every size. Evicting the caches explains only a part of that. So the remedy is fewer checks and fewer, longer steps, and no change of the verifier.

| Tried | Result |
|---|---|
| The SIMD verifier from 8 signatures instead of 5 | After a sleep, the other library takes 30 to 38 µs for 5 to 7 against 31 to 57. In a loop it takes 20 to 25 against 13 to 19. Neither wins. |
| Cached decompressed keys, in an own batch equation over dalek's points | 15.9 against 19.6 µs in a batch of 32 with AVX2. That is an estimated 3% of a write with 60 providers, and nearly nothing with three. The project would own an Ed25519 verifier, so it is not adopted. |
| The signature cache | No cause: its lookups are 0.5% of a profile. |

The providers now export `verified_signatures_total` and `verified_batches_total`.

## A longer delay on busy links

A profile of 60 providers at 40,000 writes/s, without AVX-512 and at 492 µs per write, had these shares of the providers' time:

| Cause | Share | Count per write |
|---|--:|---|
| Signature checks | 24% | 4.0 |
| Socket calls and TLS | 18% | 6.1 TCP segments |
| The state machine, the provider's own code and other libraries | 16% | |
| Copies, allocation and encoding | 12% | |
| The sync thread | 9% | 0.16 syncs, at about 270 µs each |
| Hashes and signing | 9% | |
| The store | 4% | |
| Sleeps, wake-ups and interrupts of the worker | 5% | 2.9 context switches of the whole machine |

A link has about 45 messages a second, so an estimated two fifths of the checkpoints found none within their delay. Now a checkpoint waits 50 ms longer if its link's messages are at most that far apart. A
follower at which a read or a write begins to wait repeats its vote as an urgent one, which ends the delay. A quiet link keeps 25 ms, since waiting would gain nothing there.

One binary with a switch ran in turn on an idle machine, with 100,000 buckets and for 6 s.

| Variant | Checks | µs of server CPU | p50; p99 in ms | One provider's steps per second |
|---|--:|--:|--:|--:|
| 25 ms | 4.11; 4.18 | 482; 474 | 31; 56 and 29; 48 | 129; 118 |
| **75 ms on busy links** | 3.93; 3.98 | 465; 466 | 28; 46 and 28; 48 | 120; 119 |
| The same, with twice the [step interval's factor](step-pacing.md) | 3.28 | 329 | 62; 101 | 43 |

The gain is 12 µs, where 25 were estimated. A subscriber at a follower can wait up to 50 ms longer on a busy link, which was not measured.

**The step's length decides the CPU time.** The last row is 30% cheaper, and twice as slow. Each step pays for a sync, a signature and cold caches, and a longer one shares more packets and checks. The factor stays,
because p99 is required to be under 60 ms, and the step already grows when CPUs are short. No setting meets that and 0.55 times the CPU time of 0.3 together.

The change passed 100,000 simulator seeds, and two more mutations are caught. The first test of the request was wrong: a fresh read's own messages carried the checkpoint, so the test passed without the request.

| Not adopted | Reason |
|---|---|
| Tables of multiples for each provider's key | With caches evicted and AVX2, in batches of 17 on a loaded machine, a check took 27.8 µs with the library, 24.9 with dalek's precomputed tables, and 24.0 to 27.1 with combs of 6 to 4 bits. The largest tables take 13 MB for 59 peers. |
| The proposer's co-signature as a lock beside its vote | Argued. Followers would need no second check. But that signature's position would precede the record of the decision, so a rollback between the two would go unnoticed. |
| Verifying the proposer's vote only when it is passed on | Argued. A follower that finds it invalid knows the faulty primary, and could yield to the other one. But a salvage and the evidence of an equivocation need that signature. |
