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
| Distrust every restart | Safe, but after a total crash it needs all nodes. It was the setting `is_disk_untrusted`. |
| A boot counter outside the data directory | Misses a copy taken during the same boot, and needs a second directory. |
| **A barrier entry committed without this node; otherwise a survey of all nodes; otherwise original files** | The first design. Its last step became the setting `is_disk_trusted`, and then `ledger resume`; see below. |

The barrier needs no timing assumption. Its majority excludes the node, so it intersects the other voters of any
election that holds the node's old vote. That voter either voted first, and refuses the barrier, or holds the barrier
and refuses the candidate. A survey of all nodes includes every candidate and leader. A new network is the survey in
which everyone is empty, so it needs no bootstrap flag that could be left on.

"Original" means that the inode and change time of an empty marker file, and the open segment's inode, match the
segment's header. `cp -a` preserves neither. A volume snapshot preserves both.

A torn tail must not count as corruption, or a power loss would make every node suspect. So the header receives the
synced length after each sync, and the next sync carries it to disk. Damage below that length is corruption.

When a majority of disks are empty, the ledger stops instead of resuming from the rest: a forgotten decision could let
a bucket fork. `is_data_loss_accepted` overrides that.

## Volume rollbacks

Trusting original files after 1.5 s lost committed records by default: commit on nodes 0 to 2, roll node 2's volume
back, and start 2, 3 and 4. The test for it had hidden this twice. It set `is_disk_untrusted`, and its rollback was in
fact detected, because each start replaced the marker file. The marker is now kept, and the test uses the defaults.

No design can let three restarted nodes resume safely, so the question was what the fourth node buys.

| Option | Result |
|---|---|
| Require all five after a total failure | Safe, but one machine that does not come back after a power loss stops the ledger. |
| Commit on four nodes, restart with three | Two failed nodes stop the ledger in normal operation, which is the more common case. |
| Providers as witnesses of the ledger's head | They are untrusted and may be down too, so the ledger would still need a rule without them. |
| Count an unconfirmed node's answers only in quorums of four | Clean on paper, but openraft counts quorums itself, so acknowledgements would have to be held back in the network layer. |
| **Survey four nodes behind a fence** | Released in 678d78e, and then deleted; see below. |

Four reports less one rollback are a majority, so they include every committed entry. The danger is the fifth node D,
which may hold an old vote or acknowledgement of the rolled-back node C, and needs only one more from a surveyed node
E. So the survey runs twice, and the second pass raises a fence on each node before it reports:

- E refuses entries from leaders below term F, which exceeds every reported term. D's leadership ends, and whatever E
  acknowledged before is in its report.
- E draws a new fence ID. A request for a vote names the ID that the candidate knew *before its election began*, which
  it has from the pre-vote. An election that C answered before its restart cannot name the new one. A term limit would
  not do, because a candidate's term can be arbitrarily far ahead.

The fence is in memory only: a node that forgets it has restarted, and recovers in one of the three ways itself. The
argument has not been model-checked. The tests on real processes cover the counting rule, and unit tests the fence;
none produces the race.

The old rule also let a node stop waiting for a surveyed entry after 3 s. It now surveys again instead.

The cost: with two nodes down, restarting a third stops the ledger until a fourth is up. The tests in which any three
nodes resume now set `is_disk_trusted`, and new ones require any four to resume by default.

## Deleting the fence and the inode check

Both failed in ordinary operation. `rsync -a --inplace` restores a log without changing an inode, so two restored nodes counted as original,
formed a majority of "four less one" with two lagging nodes, and lost a bucket that the fifth node held. And `chown -R` changes the marker's
change time, so intact disks counted as copies, and neither setting could resume them.

What remains is the barrier and the survey of all nodes: about 100 lines without I/O in `raft/rejoin.rs`. The price is that a full restart
with a dead node needs an operator. Both settings became one command, because a setting can be left on, and needs a restart of each node.
The command sends the waiting nodes a survey that omits the absent ones. It names each node's boot ID, so it lapses at any restart.

**The model found a flaw in the released survey of all nodes.** Reports are not simultaneous. C acknowledges an entry, loses its disk, and asks A, which does not
have the entry yet. The leader then commits with C's old acknowledgement and A's new one, crashes before its own sync, restarts, and reports a
log without the entry. C now counts as recovered although only A holds a committed entry, and the loss of A's disk loses it. A survey therefore takes two
passes, and requires the same boot IDs in both.

`cargo test -p bucketlog-ledger --lib rejoin -- --include-ignored --nocapture` calls the real rules from a model of Raft. It starts with an elected leader:

| Nodes | Further elections | Restarts | States | Result |
|--:|--:|--:|--:|---|
| 3 | 2 | 2 | 4,006,047 | Safe |
| 3 | 1 | 3 | 3,217,250 | Safe |
| 4 | 1 | 1 | 358,348 | Safe |
| 5 | 1 | 1 | 14,467,002 | Safe |

Each of five mutations loses a committed entry: omitting one node from a survey, ignoring boot IDs, reusing an old entry as the barrier,
not raising the vote, and voting before the bound is reached. The model delivers no request after its sender has changed its role,
and five nodes with two restarts are too many states. A test on real processes covers two old disks of five.

[ledger-membership.md](ledger-membership.md) extends the survey and the model to changes of the nodes.

## Unreadable files

btrfs reports a flipped bit as `EIO`, which counted as a transient error, so the node reopened the same file forever. Treating every `EIO` as
corruption is wrong too: a failed sync damages nothing that was acknowledged, and lsm-tree does not say whether a compaction failed to read or to write. So after
an `EIO` the node reads all of its closed files once, and sets them aside only if that fails too.

## A snapshot over a shorter log

openraft 0.10.2 does not truncate an uncommitted tail that is shorter than a snapshot but has a higher term (fixed upstream in da57e448e, and not yet released).
Instead of a patched copy of the crate, the node first sends itself an append whose predecessor conflicts with that tail, which makes openraft truncate it. At startup, a log that
lacks the state's last entry is emptied whatever its terms are.

## Checks that the tests can fail

These were run on the design with the fence.

| Mutation | Result |
|---|---|
| Every disk is trusted after 1.5 s | All 7 `*_lagging_nodes` tests fail |
| Original files are trusted after 1.5 s, as before | Both `*volume_rollback*` tests fail |
| No `fdatasync` of log records | The failed-sync and power-loss tests fail |

## What went wrong

- A panic while opening the state was first treated as corruption. lsm-tree panics when the process's working directory
  has been deleted, which happened during a test run, so a healthy disk counted as corrupt. Only a failed check now does.
- Flipping each byte of a data directory showed that lsm-tree parses a table's trailer before any checksum: one flip
  gave `EINVAL`, which was retried forever as an I/O error. The files are now verified before lsm-tree opens them.
- A follower of a leader without a majority stayed current for good, because heartbeats renewed it. Its feeds then told
  providers that the ledger was up. Only a new commit renews it now.
- A single node stopped being current after 1.5 s, because openraft renews `last_quorum_acked` only from followers.
