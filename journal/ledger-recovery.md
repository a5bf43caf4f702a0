# Ledger: rejoining Raft from a disk that may be old

## Problem

Raft assumes that a node never forgets a vote or an acknowledgement. openraft 0.10.2 adds no protection:
`allow_log_reversion` only resets the leader's progress for that follower, and its FAQ shows a committed entry being
lost when the erased node then votes with two lagging ones.

Two requirements also conflict. After all nodes crash, any majority must resume. But a node restored from a copy must
not form a majority with lagging nodes. To those three nodes the two cases look the same, so no message exchange can
separate them. The difference has to come from the disk itself.

## Options

The first four were rejected on paper, by the schedule given.

| Option | Result |
|---|---|
| Ask a majority of the others for their highest vote and log | Unsafe. C votes for D, loses its disk, and asks L, X and E before E has voted. D then wins with C's old vote while L commits with C's new acknowledgement. An acknowledgement in flight to an unasked leader fails in the same way. |
| The same, after waiting out an election timeout | Makes safety depend on clock rates and on deadlines inside openraft. |
| Distrust every restart | Safe, but after a total crash it needs all nodes. Kept as `is_disk_untrusted`. |
| A boot counter outside the data directory | Misses a copy taken during the same boot, and needs a second directory. |
| **A barrier entry committed without this node; otherwise a survey of all nodes; otherwise original files** | Chosen. |

The barrier needs no timing assumption. Its majority excludes the node, so it intersects the other voters of any
election that holds the node's old vote. That voter either voted first, and refuses the barrier, or holds the barrier
and refuses the candidate. A survey of all nodes includes every candidate and leader. A new network is the survey in
which everyone is empty, so it needs no bootstrap flag that could be left on. This argument has not been model-checked.

"Original" means that the inode and change time of an empty marker file, and the open segment's inode, match the
segment's header. `cp -a` preserves neither. A volume snapshot preserves both, so every start still tries the barrier
and the survey for 1.5 s first.

A torn tail must not count as corruption, or a power loss would make every node suspect. So the header receives the
synced length after each sync, and the next sync carries it to disk. Damage below that length is corruption.

When a majority of disks are empty, the ledger stops instead of resuming from the rest: a forgotten decision could let
a bucket fork. `is_data_loss_accepted` overrides that.

## Checks that the tests can fail

| Mutation | Result |
|---|---|
| Every disk is trusted after 1.5 s | All 7 `*_lagging_nodes` tests fail |
| No `fdatasync` of log records | The failed-sync and power-loss tests fail |

## What went wrong

- A panic while opening the state was first treated as corruption. lsm-tree panics when the process's working directory
  has been deleted, which happened during a test run, so a healthy disk counted as corrupt. Only a failed check now does.
- Flipping each byte of a data directory showed that lsm-tree parses a table's trailer before any checksum: one flip
  gave `EINVAL`, which was retried forever as an I/O error. The files are now verified before lsm-tree opens them.
- A single node stopped being current after 1.5 s, because openraft renews `last_quorum_acked` only from followers.
