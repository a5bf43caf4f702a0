# Ledger disks that are restored from file copies lose records without an acceptance

Status: fixed for copies into a new directory. Rank 1. [Restorations in place](ledger-disk-restored-in-place-loses-records.md) and [backups of 0.4](ledger-backup-without-commit-file-loses-records.md) have their own fixes. [Volume rollbacks](volume-rollback-hides-lost-records.md) remain.

**Found by** a review of the limits in [the design](../ledger-accepted-loss.md).

**Symptom.** A plain `ledger resume` with one restored disk exited 0 without a committed transfer, if no other node knew that the disk was old. A restored majority of any configuration started by itself,
and answered from its old state. Neither recorded a loss, so revoked devices did not [wait for their primaries](../unconfirmed-devices.md) either.

**Cause.** A survey counted every disk with a log as intact.

**Fix.** `raft/log/committed` stores its own creation time and permissions. A node reports until it has caught up what it has found at any start:

| Finding | Cause | It counts as lost |
|---|---|---|
| Another creation time | `cp`, `tar`, `rsync`, or a move to another file system | Always |
| A change time that is not the modification time, with the same permissions | A restoration in place, or `chown` to the same owner | If another disk is absent or empty |

[An earlier inode check](../ledger-recovery.md#deleting-the-fence-and-the-inode-check) was deleted, because it let nodes *skip* a survey, and because nothing could resume a false alarm. This one only adds a wait, which
`--accept-data-loss` ends. It uses no inode number, because some file systems change those at each mount.

**Cost.** After a majority of the data directories has moved to other file systems at once, the ledger needs that command, although nothing is lost. A single-node ledger needs it after each such move.

**Tests.** `resume_refuses_a_copied_disk_*`, `resume_refuses_a_disk_restored_in_place_*`, `first_node_answers_nothing_from_a_file_copy_*`, and the model's `no_number_of_file_copies_loses_a_committed_entry`,
whose two schedules lose an entry without the reports. [Some tests have changed](../test-changes/revocation-and-resume.md).
