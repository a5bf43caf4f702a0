# Footers, and one repair for any damage

## Problem

Only an entry had a second copy, at the peers. Damage to any other record stopped the store, discarded the index and truncated a log, so that replay and the running store would agree. One zeroed sector did
that in 20 of 300 trials. A rebuild read the journal twice, the scrub read each entry at random, and the loss of the fast disk was the loss of all disks.

## Options

| Second copy of the other records | For | Against |
|---|---|---|
| The index, written back into the journal after damage | Costs nothing before the damage | Argued only. It lacks signed checkpoints and packs, and each kind of record needs its own case. It does not help a rebuild. |
| Parity, as for the index | Restores any sector, blobs included, without a peer | Argued only. It helps neither a lost file or disk nor a rebuild, so it would be one more mechanism. |
| Footers written from memory by the write path | No second read | Argued only. Every write pays, and the journals of earlier releases still need a scan. |
| **Footers written by a scan, in the background** | One code path for new and old journals. No write waits for it. | The journal is read once more, and a record is unprotected until then. |

A footer is a replay stream: the kind, the position and a body of each record. So it enters at one place, the journal's scan, which emits its records where it would have reported a gap. Replay, compaction
and salvage use them unchanged. The summary of an update expands to a valid update whose checkpoint has a signer of zeros, so a rewritten segment needs no new record kind.

Nothing records a missing extent. The [plan](store-layout.md) had that, but the journal lists every entry, so a check derives what is missing, and a volume that returns needs no undoing.
Footers cover ranges of positions and not segments, because compaction merges segments and the last one must be covered too.

**The delay.** A fresh footer keeps the signatures of each bucket's latest checkpoint: about 530 bytes, against about 190 for a summary. At full size with small blobs most updates are the latest for a minute, and footers
would add a fifth to the journal (arithmetic). So one disk that is busy with small entries waits 5 minutes. The first rule used the journal's byte rate, which padding dominates: 100 writes a second counted as busy.
**A 30 s run of P1 therefore writes no footer for its load.** In the steady state it would write about 5% more, and read the journal once. That is not measured.

## Results

The first three are counts on [simulated disks](store-simulation.md), from `cargo test -p bucketlog-store -- --nocapture repair:: lost_disks::` with `STORE_TEST_SEEDS=1000`. The stores are small: no figure is from 100 million entries.

| | Setting | Result | Required |
|---|---|---|---|
| S2 | 1,000 sectors of any file on one disk, and 1,000 on four. Half while running, of which 30% fail with `EIO`; a quarter while stopped; a quarter with the index deleted too. Deletions, packs, runs and a deleted log. | No stop, no lost state, and each copied entry was in the sector. The journal alone then rebuilds the index. | 0; 0 |
| S1 | 2,000 entries of 30 KB on 12 bulk disks. One fails under 10 writes a second. | 4,950,000 bytes copied for 4,972,605 lost, and no refused write | 1.2x; none |
| S3 | 4,000 such entries. The data directory is lost just after a move. | 1.24% of the bulk bytes read. 6.0 MB copied: the last seconds, and that move, which had no footer yet. | 2%; only what the SSD held |
| Rebuild | 2,100 such entries on one disk | 1.8% of the journal read, in two passes, instead of 200% | |

These trials of S2 cover only records that have footers; [parity](journal-parity.md) covers the others. A lost index table still stops the store. The trials sign no position within the journal's last, empty batch, whose loss looks like a rollback.

Real processes, one run each on a loaded machine: `bucketlog-bench run --providers 4 --ledger-nodes 1 --buckets 300 --rate 400 --blob-size 4096..32768 --read-fraction 0.2 --max-live-blobs 40 --migrations 30 --duration 70s`,
with a script that damages files meanwhile.

| Damage | Repair | Slowest write |
|---|---|---|
| 83 sectors in the bulk disks of two providers | 26 entries on each | 132 ms |
| 93 sectors in the only disks of two providers | 44 and 46 entries. The second had 2 damaged ranges left at the last sample, 11 s after the damage ended: their repair was not observed. | 108 ms |
| All bulk segments of a killed provider, 104.4 MB | 95.1 MB copied, 99.7% of it within 4 s of the start. The rest took 15 s more and a renewed period. | 298 ms |
| The data directory of a killed provider, then the runbook's `restore-journal` | 2.18 MB of footers for 108.4 MB on the bulk disk, and 24.7 MB copied | 716 ms |

Each run saved all 22,662 writes and its checker found no violation. Only the last changed an incarnation.

## What the tests found

| Wrong guess | Finding | Fix |
|---|---|---|
| A footer from before a compaction is always a valid history. | A later compaction can keep the reference to a pack in one footer's range, and remove the updates in the next. Found by reasoning. | Replay takes packs from its first pass, as it does runs. The salvage's own search for packs is gone. |
| The same | 5 of 100 random seeds lost a pack that had no footer yet. The old footer revived its updates, whose entries compaction had removed, and nothing reported them. | Replay drops the items that the segment's table no longer has. |
| An entry that can be read is not damaged. | A 4 KiB block of a compacted segment fails as a whole in a scan, and the rewrite dropped its readable entries. | A check copies them first. |
| A position without an extent was compacted away. | Also true of a missing next segment, so its footer was not asked. | The table's length decides. |
| The scrub may postpone the next check. | With a short interval it did so forever, and nothing was repaired. | Only the repair's own checks back off. |
| A step of the scrub shows the size of the damage. | 100 lost entries were declared one by one, each with its fee. | The count is cumulative. |
| Only the repair declares many losses. | The test of damage on two primaries once counted 50 or more. The probable cause, not reproduced: reads declare them too, faster than the scrub finds the damage. | The 33rd loss within 10 minutes declares the disk. |
| A recovery period permits every fetch. | On real processes, one migrated bucket stayed unrepaired: its copy was confirmed just after the declaration. | The provider renews the period. |
| Small files do not matter. | A zeroed `disks` or `disk-id` refused the start. | Both are restored. |

## One path for reads and checks

A read that found damage had its own repair: it asked the peers in another order, hedged a slow one, and counted its own declarations. The check of the store had a second copy of each of those steps. Both now start the same transfer
of a range, in `audit/repair.rs`, and one count decides between fees and a damaged disk.

`overlapping_damage_on_two_primaries_is_repaired_without_fees` then passed 40 runs of 40, eight at a time on four shared cores at a load average of about 100.

A read cannot simply wait for the check. A challenge has 30 s, while the check may be hours into a lost disk. So one flag remains: a transfer that a read waits for may declare its entry during a backoff or a recovery period.

## Not done

- **The two passes remain.** They are not only for damage: a pack or a run replaces updates that precede it by any distance, so a replay must know the later record first. Both passes read footers, which costs about 2% instead of 200%.
- **The salvage's replay remains.** A store of an earlier release has neither footers nor parity when it is first opened, and parity restores one block of a stripe. In both cases a lone survivor would lose every entry after the damage.
- **A rebuild is offline and has one thread.** At 0.5 million entries a second, 1.5 billion take 50 minutes (extrapolated). The ledger starts to move buckets after 30. `restore-journal` also reads its disks one after another.
- **An index table that is damaged beyond its parity stops the provider for that rebuild.** Serving meanwhile needs shards that can suspend one bucket, since they treat each storage error as fatal.
- After `restore-journal`, old checkpoints have no signatures, so the other two primaries must answer the disputes of the last 7 days.
