# Packing deleted entries

## Problem

Under steady writes and deletes, disk use should level off below twice the live bytes. With [compaction](compaction.md)
alone it passed 2x after 10 to 15 turnovers, because each deleted blob left about 2.5 KB on each primary: two entry
headers, two updates with signed checkpoints, their rows in the extent tables and the index, and two anchor leaves.

## What has to stay

| Need | Per deleted blob and its delete entry | How long |
|---|---|---|
| Reads, export, migration and the MMR | Write IDs, the blob's hash and length, the deleted range: about 85 bytes | For good, in this format |
| Duplicate detection | Two ID rows | For good: an old signed entry can be replayed |
| An answer to a dispute | The entry's leaf, and a checkpoint that contains it and was anchored in time | 24 hours of ledger time |

The last row is why no design levels off in a test of minutes. A receipt for a deleted entry can still be disputed, and only
that entry's inclusion proof answers it. So a collapsed subtree would be correct only after the dispute window, and
disk use would level off at the live data plus a day of deletions.

## Options

| Option | Result |
|---|---|
| Strip the signatures from old updates in place | About 1,000 bytes by the record sizes, of which 160 are frames and extents. Not built. |
| **Replace runs of dead rounds by one record** | About 510 bytes measured. No change outside the store. |
| Also collapse deleted subtrees after the dispute window | The only option that levels off. Not built. It changes the range format, catch-up, archives and both verifiers. Delete entries would have to supersede each other, and the primaries would have to agree on a lowest write time in place of the ID rows. |
| Let any checkpoint answer a late dispute | It would free the checkpoints at once, but a client that was offline would lose its evidence of a late save. Rejected. |

## The rebuild

The index must stay rebuildable in one pass over the journal, but a pack is written long after the updates that follow its
rounds. Two passes would need all packs' rows in memory or in a half-built index. Restating the whole bucket in the pack
would race with its writer. So compaction turns the first packed update of each segment into a 60-byte reference, and
replay reads the pack from there and skips the pack's other updates. These cases needed a rule:

- Replay can start at any index snapshot, so the first packed update after a snapshot is a reference too.
- An update of the bucket's info between two packed rounds would be skipped. A pack never spans the latest one.
- After lost state a log can hold a second copy of its entries. An update is dropped only if it lies between the positions
  that the pack names, or a rebuild would follow the abandoned copy.
- A pack can be lost after the last index flush. The first version reported lost state but kept the flushed rows, so a later
  rebuild would have shortened the log without a report. A test found that in 5 to 20% of its runs. Any loss after the last
  flush now rebuilds the index of a compacted journal, and a reference without its pack is lost state unless the log is
  deleted later.

## Which checkpoints stay

Keeping one checkpoint per 15 s was the first idea. It is wrong: a write that was saved 25 s after its receipt would then
look late. The last checkpoint in each anchor proves exactly as much as the earlier ones, so that one stays. A bucket that is
written less than once a second therefore keeps all of them, about 600 bytes each, until the retention of 7 days ends.

Near the quota, any checkpoint can be the only proof that a rival entry did not fit. Each update records whether the largest
blob would have fitted, because the owner can raise the quota later.

## Measurements

`bucketlog-bench run --providers 3 --ledger-nodes 1 --buckets 100 --max-live-blobs 20 --blob-size 4096..262144 --rate 1000`
replaces its live data, 347 MiB on three disks as computed from the mean blob size, every 4 s. Single runs on an idle 8-vCPU VM:

| Disk use per live byte after this many turnovers | 5 | 20 | 40 | 60 | 82 |
|---|---|---|---|---|---|
| Before, in an earlier run with 104 MiB live | | 2.1 to 2.5 | | | |
| Packs (`ff8f1f4`), 330 s | 1.4 | 1.6 | 1.8 | 1.95 | 2.15 |
| The same with 33 torn power losses and 10% reads, 240 s | 1.45 | 1.7 | 1.9 | 2.1 after 54 | |

Neither run had a violation or an unsaved write. So the slope is a fifth of what it was, and the target is still missed. By the
record sizes, the 510 bytes are about 100 each of checkpoints, packed entries and index rows, 64 of anchor leaves, 55 of the
compacted files' tables, and the rest references and rounds that were left between two packs.

The first version scanned the index twice for each delete entry that compaction met. One scan for 32 entries, together with a
shorter delay before compaction, took the servers' CPU in this run from 3,300 to 2,790 µs per write; other crates changed
between the two runs as well.

## Short runs

Those measurements had 20 live blobs in a bucket. With 1,000 and random deletions, few runs reach 32 entries, and [the directory took 4.4 times the live bytes](bugs/deleted-entries-exceed-disk-bound.md).

| Option | Outcome |
|---|---|
| Pack every run of two | Not built. Packs never merged, so each would keep its 1 KB for good, and single entries would stay between them. |
| Packs that span live entries | Not built. Replay, salvage and the footers would all need a new case. |
| **Pack a short run if that halves it, and replace a short pack when its neighbors die** | Chosen. Replay already takes the latest pack of each entry from its first pass. A pack gains its first round and its flag for the quota. |

A run whose rounds are in different anchors keeps all of its checkpoints, so a bucket with under one write a second is packed as before. Packs of earlier releases are never merged.

One deterministic run each of `random_replacement_of_small_blobs_keeps_under_twice_the_live_bytes`, which replaces 1,000 blobs of 4 KiB three times:

| Rules | Journal and index per live byte | Written by compaction per blob byte |
|---|--:|--:|
| Before | 3.64 | 0.9 |
| Short runs | 2.59 | 1.3 |
| Also a tenth of any garbage, near the bound | 1.89 | 6.4 |

The last rule is expensive, and applies only while the directory exceeds 1.5 times the live bytes and a 64th of it is deleted data. Large blobs, bulk disks and a store that only grows never meet it.

Two runs of four real providers had random deletions, reads, migrations and random faults for 150 s, one of them with collapses. All 119,659 writes were saved, no read failed, and the histories had no violation.
