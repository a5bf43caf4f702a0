# Trying the runbook and the upgrade

## Runbook

Each row of "A bucket is stuck" and "The ledger has stopped" was run on a fresh local cluster of 5 ledger nodes and 3 or 6 providers, at 32d6e2a and again at 7eda8e0. `cluster stop` and
`cluster start` stood for `systemctl`. After the step, an append had to succeed and the first entry had to read back; after a ledger's, also an `init`.

| Cause | How it was produced | Result |
|---|---|---|
| Two primaries down; one and the ledger | Stopped | Starting either one resumes it. |
| Lost state and a peer down | Emptied `data/` | Resumes. `/health` named the bucket after 30 s, and not yet after 12 s. |
| Two full disks | A file that fills a tmpfs | Resumes with no restart. |
| Missing volumes | Started on empty directories, and then bind mounts | Resumes. |
| Two primaries gone | Stopped | Salvage and import restore everything. |
| All three lost state | Restored copies from before the last write | The salvage names the missing entry, and passes with `--allow-missing`. |
| An entry damaged everywhere | Overwritten bytes | The rest works, and the archive verifies. |
| Ledger nodes down; a lost machine beside an old disk; a node that cannot be replaced, after `chown -R` | | Each resumes by its step. |
| Three full ledger disks | Filled tmpfs | Resumes by itself. 40 sign-ups still fitted the preallocated log, so it took a bulk creation to stop it. |
| Three lost ledger disks | Emptied `data/` | Resumes with one disk back, or with `--accept-data-loss`. |

Two rows ran only as process tests: an unpaid term (`an_unpaid_bucket_is_read_only_and_exportable_until_it_is_funded`) and a diverged history
(`a_node_whose_history_diverges_stops_before_it_answers`).

## Upgrade

A local cluster of 5 ledger nodes and 6 providers was used with the programs of 678d78e, and upgraded to 7eda8e0 by the changelog's steps. It held 379 MB: 10,000 buckets with
27,250 writes and 300 migrations, and six owners' buckets with files, versions, deletions, a guest, a revoked key, an import and a payer. A migration was open, a receipt was
undisputed, and a synced directory had an unsent edit and deletion.

| What | Result |
|---|---|
| Node data | Each provider was ready within 2 s in its old incarnation. The four whose counts were compared had the same buckets, entries and bytes, but for the open migration. Heads, stakes and the payer's account were equal. |
| Profiles | The owner, the guest and a device recovered from the phrase restored identical trees. The revoked key was refused. The edit and the deletion synced without a conflict. |
| Files | Two archives, an inclusion proof, a continuity proof, a receipt and two evidence files verified. An archive was read offline, and imported. |
| Unfinished work | The migration completed, and the old receipt yielded evidence. |

## A provider's disks

One of three providers had its bulk disks on loop devices with ext4, under 100 operations a second. Signals stood for `systemctl`, and the user was root. The procedures ran in this order, in one run.

| Procedure | Result |
|---|---|
| Add two disks | Both were `healthy` and took blobs. |
| Drain one, cancel, drain again, and remove it | `drained` after 1 s, and nothing was missing afterwards. |
| A disk fails with `EIO` | It showed `failed`, and was repaired 13 s later without a restart or a fee: 31.19 MB copied for 31.24 MB lost. Removing it and adding another then copied nothing. |
| Lose the data directory, and `restore-journal` | 11.7 MB copied, in a new incarnation. |
| Delete `index/` | The same incarnation. |
| A journal file with three zeroed sectors, and `accept-disk` | A new incarnation. A copy with zeros stood for `ddrescue`. |
| `provider prune` | It had nothing to delete. |
| Lose all disks | It recovered in a new incarnation. |

All 13,536 writes were saved, the slowest in 245 ms. No read failed, and the checker found no violation.

### As an unprivileged user

That trial ran as root, which hid a missing step. A second one ran the nodes as `nobody`, without `accept_any_disk`, and with the data directory and each bulk disk on its own ext4 loop device. Root did the mounts and ran `ddrescue`,
whose test mode made three blocks unreadable. `cluster stop` and `cluster start` stood for `systemctl`, so the unit's `ReadWritePaths` was not tried. It also filled all disks, and ran `prune`, `offer --capacity 0` and the addition of a disk.

| Finding | Change |
|---|---|
| Root's copy of the last segment stopped the provider with `Permission denied`, and no path. | The error names the file. The copy must belong to the provider's user. |
| A disk whose every read failed showed as `healthy` after 304 errors. Its periodic check asked only for cached metadata, so only a failed write marked it, for 30 s. | After an error, the check reads `disk-id` without the page cache. |
| `restore-journal` 2 s after the removal of a bulk disk found 1 footer, and all logs were copied again. That disk's footers are rewritten only from 5 s after the restart. | None in the code: peers hold everything. The operator waits for `unprotected_bytes`. After 14 s, the same step copied 8 MB. |
| `provider disks` said that segments of another history are never deleted. | They are, after the recovery, and it now says so. |

With these changes every procedure ended as described. All 11,847 writes were saved, the slowest in 538 ms on a busy machine. None of 1,333 reads failed, the checker found no violation, and no stake was slashed.
