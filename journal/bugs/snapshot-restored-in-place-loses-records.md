# A volume's snapshot that was copied over a ledger disk was not recognized

Status: fixed. Rank 1. Found by an independent model-run test of [the previous fix](checksum-restore-in-place-loses-records.md), which had caused the first case.

**Symptom.** A running node's volume gets a crash-consistent snapshot. Later, `cp -a` copies its files over `data/`. The ledger started without a confirmed transfer.

| The snapshot's `timestamp` is | Cause | Fix |
|---|---|---|
| Empty | Delayed allocation keeps the contents of a file that lives for 250 ms off the disk. The previous fix took an empty file for a rare race, and had dropped the comparison of its times. | A modification time that precedes the creation marks a copy. A later one does not, because a power loss leaves that. |
| Absent | The file system committed between the removal and the creation, in 4 of 8 snapshots of ext4. | The node renames a new file over the old one. |

**Cost.** On ext4, each rename writes one block, four times a second. A backup of a running node can meet a vanished `timestamp.temporary`.

**Tests.** `log_is_a_copy_with_an_empty_timestamp_that_has_an_earlier_modification_time`, and [the original script](../../tests/known-bugs/fixed/snapshot-restored-in-place-loses-records.py), which fails without the fix.
