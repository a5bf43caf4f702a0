# A bulk disk that hangs later in a start blocks it

Status: open. Rank 3. Promises: O10, O21.

**Found by** a model-run review of [the earlier fix](hung-bulk-disk-blocks-start.md).

**Symptom.** The disk answers the first reads, and then hangs. The provider neither serves nor exits. The disk's removal from `extra_data_directories` ends that, and nothing is lost.

**Cause.** Only the first reads of each extra directory have a timeout. The listings, the footers, the replay and the activation use the disk on the starting thread.

| Option | Why it was not built |
|---|---|
| A timeout for the whole start | A rebuild of the index has no bound, so it would refuse large healthy stores. |
| More reads in the first probe | It would pass the script, and move the problem to the next read. |
| A probe that repeats during the start | The page cache answers it while the disk hangs. |
| A deadline for each call of `Platform` on an extra directory | It would be complete, and needs no new format. A thread in a hung call cannot be cancelled, so each call needs a helper thread or a watchdog that exits the process. |

**Test.** [An expected failure](../../tests/known-bugs/3-store/bulk-disk-hangs-later-in-start.py).

Unreadable journal records beyond the parity and the footers also block a start, but that is no bug. `EIO` does not say whether the sector is lost or the disk is briefly away. A start that assumed a loss
would discard intact votes after a transient error, so [the operator decides](../../docs/reference/runbook.md#a-providers-disk-fails-reads).
