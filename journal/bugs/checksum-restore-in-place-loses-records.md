# A restoration in place that skips equal files was not recognized

Status: fixed, except for backups of release 0.4. Rank 1. Found by an independent model-run test of [the fix for other restorations in place](ledger-disk-restored-in-place-loses-records.md).

**Symptom.** Every node's `data/` is overwritten with `rsync -rc --inplace` or `rclone sync --checksum`. The ledger started by itself without the later records.

**Cause.** `voter` and `timestamp` were always empty, so a tool that compares contents never touched them.

**Fix.** `timestamp` holds its own creation time, with a checksum. A backup therefore has other contents, and however they are written back, they name another time than the file's.
A power loss leaves the file empty, torn or absent, which is no alarm. The first version [missed a volume's snapshot](snapshot-restored-in-place-loses-records.md).

| Option | Outcome |
|---|---|
| Compare the modification time of `committed` with the creation of `timestamp` | Rejected on paper. A failed recreation, a clock step or a power loss would be a false alarm. |
| Put the creation time into the file's name | Rejected on paper. More backups of a running node would fail on a vanished file. |
| Treat a `voter` that is newer than the last entry as a copy, if there is no commit file | Rejected on paper. A node of 0.4 that stops just after its start looks the same, so an ordinary upgrade would need an accepted loss. |

**Still open.** A backup of 0.4 has no `timestamp`. It goes unnoticed if the tool skips equal files and deletes the newer ones. It also does if the tool keeps the times, and the backup is of the node's last run.
The files then equal those of a crash of 0.4, followed at most by `chown`, after which the upgraded ledger must start. These cases need release 0.4, so they have no script.

**Cost.** Each recreation writes a few bytes, without a sync.

**Tests.** `log_is_a_copy_with_an_earlier_timestamp_but_not_with_a_torn_one`, and [the original script](../../tests/known-bugs/fixed/checksum-restore-in-place-loses-records.py), which fails without the fix.
