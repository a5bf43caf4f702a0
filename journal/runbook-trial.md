# Trying the runbook and the upgrade

## Runbook

Each row of "A bucket is stuck" and "The ledger has stopped" was run on a fresh local cluster of 5 ledger nodes and 3 or 6 providers, at 32d6e2a. `cluster stop` and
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
