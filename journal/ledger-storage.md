# Ledger: storage, snapshots and decision rate

## Problem

The ledger holds 3 million buckets in at most 2 GB, creates them in 2 minutes, and decides 20,000 rounds/s. Snapshots
must not stall decisions, and a flipped bit must be detected.

Every number below is one run on a 32-vCPU VM that other builds and tests were saturating. The load average is given
with each, and differences under 2x mean little.

## The state store

A throwaway program made the ledger's accesses with a 256 MiB cache: for each bucket one read and two writes, in
batches of 4,000 with a sync every 30 batches, then 100,000 decisions in batches of 10. Load average was 90 to 140.

| Store | Creation | Slowest creation batch | Decisions/s | Bytes written | On disk | Peak memory |
|---|---|---|---|---|---|---|
| fjall 3.1, defaults | 3,000,000 in 87 s | 2 s | 5,100 | 4.4 GB | 1.1 GB | 484 MiB |
| redb 5.0 | 2,640,000 in 106 s, then stopped | 7 s | 14,100 | 8.6 GB | 1.6 GB | 279 MiB |

redb was faster on decisions, but slower on creation, with twice the writes and longer stalls. The LSM tree was
implemented first, for its block checksums, and this run gave no reason to replace it. Its point reads were the
weakness, and the node addresses them below.

The node uses `lsm-tree`, fjall's engine, directly. The Raft log already is a journal, so fjall's would write
everything twice. Without it, a snapshot is only a memtable flush: it is atomic, runs in the background, and copies
nothing. The Raft log has its own segment files, because recovery must tell a torn tail from corruption
(`ledger-recovery.md`).

To keep the tree small, a feed row lists all the indexes that one command added, and history nodes below level 4 are
recomputed from their records. Feeds within 65,536 records of the end are served from memory. None of these was
measured by itself.

## The node

| Run | Load average | 3M buckets | Peak memory | 20,000 decisions/s: p50, p99 | 50,000/s |
|---|---|---|---|---|---|
| Serial reads, glibc allocator | 90 to 140 | 69 s | 930 MiB | 824 ms, 4.3 s | 10 s client timeout |
| The same | 70 to 90 | 80 s | 1,121 MiB | 662 ms, 2.1 s | 10 s client timeout |
| Parallel prefetch, mimalloc | 100 to 130 | 131 s | 1,066 MiB | 4.7 s, 8.9 s | p50 7.2 s |
| The same | 44 to 78 | 63 s | 834 MiB | 7.3 ms, 273 ms | p50 165 ms |

Applying is serial, and a profile of a follower during creation put 26% of its samples in memtable lookups. So the
bucket rows of a backlog are now read on up to 4 threads before it is applied. The machine's load changed more between
runs than the code did, so **the gain of prefetching by itself is not established**.

The first overload also showed, on reading the code, that a client's timeout released its admission permits while its
command stayed in the log. A task now holds them until the command is applied.

The Raft term stayed at 1 until the leader was killed in all four runs, so load caused no election. A follower waits
450 to 600 ms, with pre-vote.

## Not yet explained or tried

- p99 is 130 to 270 ms even at 200 decisions/s in the half minute after creation, but 14 ms later on. Compaction of
  five nodes on one disk is the suspect: lsm-tree also holds its version lock while it syncs a manifest. An idle
  8-core machine gave the same picture, 261 ms in the 8 s after creation and 6.4 ms in the next 8 s, so other jobs are not the cause.
- Each flush spans both random bucket keys and append-only history, so compaction rewrites the history too. A second
  tree would avoid that.
- Replication has one request in flight per follower, which costs up to one extra round trip on wide-area links.

## openraft's storage suite

The suite cannot take our log directly: it needs 64-bit node IDs, and a log without an implicit entry 0. `storage/conformance.rs` adapts both. The first
run failed in the second test, because the suite leaves gaps in a log and ours finds entries by position. Raft never does that, and a gap on disk counts as corruption,
so the adapter fills gaps. All tests then passed, and found no bug. They say nothing about our state machine, for which the adapter has a stand-in, or about crashes.
