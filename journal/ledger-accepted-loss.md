# Ledger: a loss is recorded, and never inferred

## Problem

Seven reports showed the ledger losing committed records, splitting or never resuming when a disk predated a change of the nodes. The leader took any later signed
configuration as proof that an operator had accepted a loss. A log without a roster took it from each node's own genesis file. And a follower let any leader replace its committed entries.

## Design

**A log that predates a known signed configuration does not run without an acceptance in it.** Each report has the configuration at the end of its log. A survey ignores a log
that lacks the latest known one if another log has it, and otherwise waits for that configuration's nodes. A leader that learns of such a configuration first commits a tick, which
a merely deposed leader cannot do, and then stops.

| How the acceptance enters the log | Result |
|---|---|
| The first leader commits it | Rejected on paper. A log whose majority is retired elects no leader, and nodes without a logged roster elect under different ones. |
| Every resume appends an entry without an election | Rejected on paper. In a plain resume, running voters can still commit with an absent leader, and the appended entry would outrank those commits. |
| **Only an accepted loss appends it, on the node with the highest log** | Chosen. The roster and the acceptance precede any election. |

The latest configuration replaces the log's at once if all its nodes answer, or if the log's own have no quorum. Otherwise the earlier restoration follows, which operators can override.
An acceptance also covers configurations that callers report within one hour of ledger time. It must end, because a backup inherits it.

The first version cleared all consents again when a caller reported a configuration. `overridden-restoration-needs-lost-nodes` then lost two consents that the operators had just given. A later report now only raises the accepted number.

**A node never gives up an entry that it has applied.** It writes the last applied ID to `raft/log/committed` before it answers, and compares each append with it. For snapshots, the state holds the first entry of each leader.
Comparing Merkle roots was rejected, because a transfer appends no record. IDs identify entries only if no term is used twice, which old disks break. So every survey skips a random number of terms, which it derives from the boot IDs.

**A plain resume refuses disks that are known to be old.** Each voter announces its last synced committed entry once a second. A node whose log is below what another has recorded counts as lost.
That detects a copy that was made before the recording node stopped. No rule can detect a later copy, because the running nodes then have the same state as after an ordinary crash ([ledger-recovery.md](ledger-recovery.md)). The returning node then exits.

The command first counted a node as absent after 3 s, also while it was opening its files. On an overloaded machine it then failed, or chose the log's own nodes, in 10 of 30 runs. It now waits 30 s for a node that runs.

A node whose log is above a new barrier exits too. The lost history can have skipped more terms than the ledger, and that node would otherwise depose the leader.

**A learner's log does not raise the bound,** because a learner cannot campaign. If it has the highest log at an accepted loss, a joint roster lets it lead until the others have that log.

## Model

`rejoin/model.rs` now has consecutive changes, surveys without any other report, and the property that a leader can be elected with all nodes running.

| Configurations | Elections | Restarts | States | Result |
|---|--:|--:|--:|---|
| 0; then 0, 1; then 0, 1, 2 | 1 | 1 | 1,301,665 | Safe and live |
| 0; then 0, 1; then 1, 2 | 1 | 1 | 395,849 | Safe and live |
| The first, ignoring the known configuration | 1 | 1 | 271,786 | Loses an entry |

The model assumes that a restored node has a current genesis file. It has no acceptance and no skipped terms, which only tests on processes cover.

## Cost

Counted from the code, not measured: one `pwrite` without a sync for each applied group, one small request a second between each two nodes, and one row for each leader. Terms grow by up to 2^26 at each survey.
After an accepted loss, owners' transactions wait for 15 s. A provider asks for the membership once a second during an outage. The messages between nodes have changed, under the protocol version of rules 5.

## What remains

- A majority of an earlier configuration with old disks and old genesis files answers until somebody tells it of the change. It cannot be distinguished from a ledger that never changed, unless the disks are [file copies](bugs/restored-ledger-disks-lose-records.md).
- `committed` is synced only after a roster, so a power loss can hide the last commits from both checks. Terms from before the upgrade have no row, so a snapshot is not checked against them.
- After an override, a caller that knows the lost configuration ignores the ledger's own until that has a higher number.
