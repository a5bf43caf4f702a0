# The state of a bucket

## Problem

The protocol's `Bucket` had 201 methods in 27 files, and any of them could change the state of a catch-up, a handover or a retained receipt.
A new data plane must drive the same state machine, so it needs to know which state a plain write touches.

## Change

| Type | Holds | Allocated |
|---|---|---|
| `ReceiptRetention` | Lost proposals, deferred entries, and a former primary's transfer | From a lost round or a departure, until no receipt needs it |
| `Handover` | Readiness, the timers of the copy and the activation, and the first co-signatures | During a migration |
| `CatchUp` | An attempt's timers, sources, progress and recovery reports | During an attempt |

Each is a module beside `bucket`, with private fields. None sees `Bucket`, `Context` or storage. Its methods take the time, the queue or the peers, and return a
decision or append outputs. The files of the same names in `bucket/` read and write the log, sign, and send.

| Step | `Bucket`, bytes | Methods | Lines in its `impl` blocks |
|---|--:|--:|--:|
| Before | 1,112 | 201 | 3,529 |
| After | 1,088 | 193 | 3,371 |

The gain is isolation, not size or speed, and speed was not measured. Only the retention had inline fields, so the 24 bytes are its gain alone. The other two were already boxed.

**Check.** The simulator's full traces of seeds 0 to 299 were compared in seven scenarios: plain, migrations, collapses, both, slow links with and without migrations, and
real stores with migrations. That is 3.4 million lines. None of the 2,100 traces differed after the retention and the handover, and none after the catch-up.
The comparison is sensitive: other changes, which landed between those two checks, altered 7 traces.

**Rejected on paper.**

- Pure types that return every effect as a value. Storing a fetched range changes the log, the phase and the queue, so such a type would need most of `Bucket` as its input.
- One box for all three. A lost round would then allocate for all of them, and their lifetimes differ.

## Where a bucket's bytes are

| Field | Bytes | Needed by an uncontested round |
|---|--:|---|
| `info` | 480 | Its primaries, policy, role and limits are read |
| `leadership` | 160 | In part |
| `checkpoint` and `end` | 144 | Yes |
| `decision` | 88 | No: it is `None` unless the ledger decides |
| `queue` | 72 | At the proposer |
| The three types above | 24 | Only checked for `None` |

A `Round` has 496 bytes, a `Candidate` 1,160 and a `CatchUp` 2,280. So a smaller round must start with `info` and `Candidate`.

## What an uncontested write costs

A temporary build counted visits by their callers, and allocations by their backtraces. The simulator made 20 writes, 100 ms apart, to buckets that were in memory, so
nothing was batched. The figures are per write, for the three primaries together.

| Visits | Cause |
|--:|---|
| 1 | The append |
| 1 | The proposal, at the end of the same step |
| 6 | Messages between the primaries |
| 4 | Signed statements that return to their bucket |

Each of the 12 looks the bucket up, runs all of `advance`, sums its usage, and computes eight deadlines. The work of the three types above is a few checks for `None`.
Five visits come from the shard itself, and could use a slot's index and skip the rest.

| Allocations | Bytes | Cause |
|--:|--:|---|
| 43 | 5,300 | Grouping and verifying signatures (`verification.rs`) |
| 17 | 2,900 | Signing a batch (`sign_durable_statements`) |
| 10 | 2,100 | `to_pending`, which copies the round for the journal |
| 16 | 1,500 | Entry lists, log extensions, the queue, the proposal and transmissions |
| 86 | 11,800 | In total, including the growth of caches. A reallocation counts as one. The simulator's own storage is excluded |

- 70% of the allocations are temporary vectors of a step, and not state of a round. Buffers that the shard keeps would remove them, whereas a slab of rounds would remove at most 26.
- Under load those vectors are shared by a batch. So this count is not the earlier one of 82 allocations and 172 KB per write, which was for whole providers.
- The state machine allocates 12 KB even without batching, with blobs of a few bytes. So most of those 172 KB are probably outside it: in frames, TLS, encoding and the store. They were not measured here.
