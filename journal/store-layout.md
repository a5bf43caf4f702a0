# The store's layout for 45 TB on hard disks

The decision is measured on prototypes. [bulk-disks.md](bulk-disks.md) has the format that was built, which moves only blobs.

## Problem

One journal spans all disks, with buckets interleaved. At 45 TB, losing one disk of 12 truncates nearly every log, a save waits for a hard disk, the scrub needs more reads than the disks have, and one damaged sector can
force an offline rebuild of many hours.

## Prototypes

Commit `70e43780` has both, in `crates/bucketlog-store/examples/layouts.rs`. They run on 12 [simulated disks](store-simulation.md), with 132,000 entries of 30 KB, one per round. Buckets, segments and windows are scaled by 1/100; the tables give real sizes.

- **One store per disk** is the real store, 12 times, with each bucket on one disk. Its index is on that disk too, but so shallow here that it costs almost no reads, which favors this layout.
- **Fast and bulk disks** is the real store on a fast disk, and a mover. It sorts each *window* of entries by bucket, and writes segments with two footers to the bulk disks in turn. Freeing the fast disk and repair from peers are not prototyped.

The operations and bytes are counted. Times are arithmetic: 6.7 ms for a read, 8.3 ms for a write with its sync, and 200 MB/s. Each figure is from one deterministic run. The first value is for uniform writes, the second for Zipf 0.99.

| Hard-disk time, ms | One store per disk | Window of 1 GB | 33 GB | 198 GB |
|---|--:|--:|--:|--:|
| A write | 5.3; 5.1 | 0.20; 0.20 | 0.20; 0.20 | 0.20; 0.20 |
| Copying a bucket, per entry | 6.9; 5.7 | 6.1; 3.6 | 1.08; 0.94 | 0.33; 0.33 |
| The scrub, per entry | 7.2; 6.0 | 0.17; 0.17 | 0.17; 0.17 | 0.17; 0.17 |
| Releasing 30% of the buckets, per freed entry | 1.85; 1.09 | 1.08; 1.25 | 1.03; 0.76 | 0.82; 0.49 |
| **Use of each disk** | **277%; 234%** | **34%; 33%** | **26%; 21%** | **21%; 16%** |
| The same, had the first column a scrub in physical order | 132%; 114% | | | |

The use is that of 2,000 writes and as many deletions a second, a weekly scrub of 1.5 billion entries, and 1% of them moving daily. Audits and reads are left out; 100 random reads a second add 6%. The goal is at most 50%.

| Goal | One store per disk | Fast and bulk disks |
|---|---|---|
| A lost hard disk: at most 1.2 bytes copied per lost byte, and no refused write | The bytes fit by construction. But a twelfth of the buckets lose their votes, and need a recovery. | 0.99 to 1.00. No vote or head is on that disk. |
| A zeroed sector stops nothing, and affects only the buckets in it | The same code needed a rebuild in 20 of 300 earlier trials, now of one disk. | Each of about 2,650 sectors of a segment, in all six runs: exactly the buckets in it. Damage on the fast disk was not prototyped. |
| A lost index: at most 2% of the bulk bytes read | 200% of that disk | 0.19% to 0.38%, for one footer |
| Background work does not delay saves | One sync waits 12 ms at the median and 17 ms at p99, before any background read. | No save touches a hard disk. |

The index's write amplification, memory and restart time do not depend on this choice, and were not measured.

## Decision

**Fast and bulk disks, with a window of 32 GiB.** One store per disk spends 88% of each disk on syncs alone. Larger batches would lower that, but only by making saves wait longer.

**A wrong guess.** The starting design sorted each 1 GiB segment by bucket. That gains almost nothing: 35,000 entries of 150,000 buckets make 0.89 reads per copied entry, against 1.01. Locality comes from the window's entries per bucket. At 33 GB it is 0.14 reads, and a survivor's
share of a dead provider, 25 million entries, takes 38 minutes of its disks instead of 3.5 hours. Its link needs 1.7 hours, so a larger window gains little. It would raise what a lost fast disk must fetch from peers, which is the window: 9 minutes of writes. The fast disk needs two windows, the index and 7 days of anchors, about 320 GB.

## The first format

It was argued and never built. Updates, packs and runs would have moved with their entries, and the footers would have repeated each update without its signatures, so that the index could be rebuilt from them. Two questions stayed open: a lost
bulk disk would lose the earliest checkpoints that answer disputes, and a rebuild of 1.5 billion entries would take 50 minutes. [bulk-disks.md](bulk-disks.md) says why only blobs move.

## The journal's interface for shards

**Keep one journal.** A journal per shard would make each signed position a vector, and multiply the syncs. One shard already drives the store at 180,000 writes a second. What a shard pays is several locks and one copy per record, so it gets a batch:

```rust
impl ShardWriter {
    /// Checksums the entries, and keeps references to their blobs. Takes no lock.
    fn stage_entries(&mut self, entries: &[SignedEntry]) -> StagedIndex;
    /// Encodes the update, which may name a `StagedIndex` of this batch. This shard's reads see it at once.
    fn write_update(&mut self, update: BucketUpdate<'_>) -> Result<(), StorageError>;
    /// Takes the journal's lock once: assigns positions, resolves each `StagedIndex`, adds the anchor's leaves, and hands over the buffers.
    fn submit_batch(&mut self, needs_sync: bool) -> Result<JournalSequence, StorageError>;
    fn subscribe_durable(&self) -> watch::Receiver<JournalSequence>;
}
```

A shard submits once per step, and sends nothing of that step before it. A crash still keeps a prefix. The sync thread copies blobs into its aligned buffer, which direct I/O needs, and starts the next sync when the last one ends. Stripes already follow shards, so rows need no shared lock.

The data plane asks for more, and the store can give most of it:

| Request | Answer |
|---|---|
| No allocation per record, and one copy of a large blob | Yes. A batch reuses its buffers. The checksum is computed before the lock, so it shares a pass with the blob's hash and not with the copy. |
| The caller starts syncs, also on its own thread, and registers a waker | Yes. The store's pacing goes. A sync on the caller's thread exists already for platforms without threads. It must not create a segment or fill zeros, so a helper prepares the next segment. |
| No index write for a vote | That holds today. A fixed vote record or a shared signature needs a new record kind, and only one of the 15 values is free. |
| Reads of the head and the last signatures that never block | Only as `try_` calls: the head cache is bounded, and today the signatures are in the journal. Caching them adds about 500 bytes per bucket. |
| A staged entry's signature may be invalid | The store verifies none. The pending record stays opaque to it, and readable for a salvage. |

## Work for three developers

Each part lands alone, behind the conformance suite, the crash tests and the simulator's comparison. Footers come first, since parts 1 and 2 both need them.

| Part | Owns | Steps |
|---|---|---|
| 1. Bulk segments | A new `bulk/`; compaction, retention, usage, disks | The footer and the extent table. The mover. Compaction from live counts per segment, with a budget per disk. Adding and draining a disk. |
| 2. Damage | Recovery, loss, scrub, segment checks, salvage; the provider's repair | Footers beside journal segments. The scrub in physical order. Missing extents and their repair while serving. The rebuild from footers, which deletes the two-pass replay and the salvage's replay. Health and progress. |
| 3. Index and write path | `index/`, `journal/`, the writer, the storage traits | Partitions of the last tier by key range, so that a merge needs 1/256 of the index in free space. `ShardWriter`. Statistics without scans. The benchmark at full size, and one run on rate-limited disks. |
