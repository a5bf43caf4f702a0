# Two restorations of a ledger disk in place are not recognized

Status: open. Rank 1. Found by an independent model-run test of [the fix for other restorations in place](ledger-disk-restored-in-place-loses-records.md). Neither is a regression.

**Symptom.** Every node's `data/` is overwritten with a backup. The ledger starts by itself without the later records.

| Restoration | Cause |
|---|---|
| It skips files with equal contents, as `rsync -rc --inplace` and `rclone sync --checksum` do. | `voter` and `timestamp` are always empty, so it never touches them. |
| It keeps the times, the backup is of a running node of 0.4, and that node has not started since. | Release 0.4 has no `timestamp`, and recreates `voter` only at a start. |

**The second has no fix.** The files equal those of a crash at the backup followed by `chown`, after which the upgraded ledger must start.

**The first was not attempted,** because it was found too late to test a fix for false alarms.

| Option | On paper |
|---|---|
| Compare the modification time of `committed` with the creation of `timestamp` | A failed recreation, a clock step or a power loss would be a false alarm. |
| Put the file's creation time into its name | The backup's name would reappear with another creation time, which no crash causes. It changes the stored layout, and a frequent rename makes backups of a running node fail. |

**Test** `tests/known-bugs/1-ledger/checksum-restore-in-place-loses-records.py`, an expected failure for the first. The second needs release 0.4.
