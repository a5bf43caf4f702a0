# A ledger disk that was restored over its own files counted as intact

Status: fixed, except for a backup of a node's last 250 ms, and [two later variants](checksum-restore-in-place-loses-records.md). Rank 1. Found by an independent model-run test.

**Symptom.** After `cp -r backup/. data/` on one node, `ledger resume` exited 0 without a committed transfer. After that or `cp -a backup/. data/` on every node, the ledger started by itself without it.

**Cause.** [The detection of copies](restored-ledger-disks-lose-records.md) needed a new file, or a change time that differs from the modification time. `cp -r` leaves neither. `cp -a` leaves the second, which
a `chown` without effect leaves too, so it counts only if another disk is absent or empty.

**Fix.** A node only creates the empty file `voter`, anew at each start, so its modification time equals its creation time. `cp -r` makes the first later, and `cp -a` makes it earlier if the node has started since the backup.
The disk is a copy if the times differ, unless a new file on that file system has unequal ones too. Both are set at one instant, so no crash, power loss, clock step, `chown` or link separates them.
For a backup of the last run, the node recreates `timestamp` every 250 ms. That file was first empty too, and [now holds its creation time](checksum-restore-in-place-loses-records.md).

| Option | Outcome |
|---|---|
| Store the time of each write in the commit file | Rejected on paper. It misses `cp -a`, and a delayed write is a false alarm. |
| The node sets a modification time | Rejected on paper. `cp -a` reproduces it. |
| Recreate only `voter`, periodically | Rejected on paper. Without a sync, a power loss could remove it, and the disk would count as empty. `timestamp` may be absent. |
| Recreate `timestamp` before each acknowledgement | Rejected on paper. It puts the file system's journal on the commit path, and most backups of a running node would fail on the vanishing file. |

**What remains.** Take a backup of a running node that stops within 250 ms, or longer if its disk stalls, and restore it in place with its times. The files then have the contents and attributes of a crash at the backup followed by `chown`, after which
the ledger must resume. So this is [a volume rollback](volume-rollback-hides-lost-records.md) by that long, if all disks are present. File systems without creation times also show nothing.

**Cost.** Four files are created each second, without a sync. `touch` on the data directory's files makes it a copy.

**Tests.** `resume_refuses_a_disk_that_was_overwritten_without_its_times`, `node_waits_after_a_backup_of_its_running_process_is_restored_in_place`, `marker_is_original_after_its_creation_was_interrupted`, and
[the original script](../../tests/known-bugs/fixed/ledger-disk-restored-in-place-loses-records.py), which fails without the fix. [Some helpers have changed](../test-changes/ledger-restorations.md).
