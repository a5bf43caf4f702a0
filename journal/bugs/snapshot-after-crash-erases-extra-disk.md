# After a crash, a refused start on a snapshot from that run damages the extra disk

Status: fixed. Rank 1. Promises: O7, W2.

**Found by** a test of the fix for [same-run-snapshot-erases-extra-disk](same-run-snapshot-erases-extra-disk.md), of which it is the remainder.

**Symptom.** Three providers with extra directories are killed, start once on snapshots from that run, and exit. With their volumes back, saved entries are lost.

**Cause.** The snapshot has the latest start count, so its store opens and writes to the extra directory before the ledger's record refuses it.

**Fix.** Until the ledger confirms the data directory, the store creates, replaces and removes no segment in an extra directory. It then moves
the segments that it wrote meanwhile to the disk with the most free space. If an extra directory continues a segment whose end the data directory
lacks, or a segment is missing, the start needs consent: the later segments would satisfy the ledger's check. A refusal by the ledger
restores the start counts, so the volume needs no consent. [snapshot-has-latest-start-count](snapshot-has-latest-start-count.md) is the part that remains.

**Failed attempts.** Counting the shutdown does not cover a crash. Not built: a check of the mount point, which a mounted snapshot passes, and a
read-only replay before the ledger's check, which protects nothing during a ledger outage.

**Cost.** Only with extra directories. After a start during a ledger outage, compaction waits for the ledger, or until `data_directory` is below
`min_free_bytes` and two peers have confirmed the disk; writes are refused for up to 1.5 s at that point. A start needs space for its first
batch in `data_directory`, and can compact one more segment. A missing segment file needs `accept-disk`.

**Test.** `refused_snapshot_leaves_the_volume_usable`, `read_only_store_serves_reads_and_changes_no_file` and
`old_copy_is_refused_if_an_extra_disk_has_later_segments`.

The start counts have since been [replaced](../disk-confirmation.md).
