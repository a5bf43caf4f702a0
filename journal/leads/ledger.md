# Suspected faults of the ledger's nodes

| Lead | Result |
|---|---|
| A node sets intact files aside after a transient `EIO` | [Reproduced and fixed](../bugs/recovered-disk-loses-ledger-files.md). |
| `init` of `678d78e` fails against this ledger | No regression. It exits 4 against `d96856e` too, whose upgrade steps include every device. |
| With only syncs hung, the leader takes no snapshot and refuses transactions once its log is full | Not tested. |
| An index rebuild that exceeds `repair_delay_ms` starts repairs | Not tested. Only an upgrade from `678d78e` rebuilds the index. |
| Delayed messages make a stale follower current for 1.5 s | Not tested. |
| Two failed syncs in lsm-tree's `persist_version` corrupt the tree | Not tested. |

## A leader whose reads hang sometimes keeps leading

`a_leader_whose_reads_hang_steps_down` failed in one full test run: the leader had not stepped down after 120 s, and no node logged a warning. Of 60
further runs, 58 passed within 9 s, and 2 were stopped after more than a minute. The cause is unknown, as is whether the ledger kept committing. Either
no applied entry needed a read, so that the test is wrong, or a read hung where `get_disk_delay` does not time it, which would be a stall of rank 3.
