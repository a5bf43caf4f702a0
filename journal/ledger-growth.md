# Ledger: bounded growth

## Problem

Nothing was ever deleted. 60 anchors a second, with their index rows, added about 360 GB a year to each node. A migration left about 12 KB, by the sizes of its
rows, mostly three copies of each release challenge. And a key without credits could add an account and an operation row with every transfer of nothing.

## What to prune

| Option | Result |
|---|---|
| Drop a prefix of the history, and give a provider that is behind it a snapshot of its buckets | Not built. It needs a second way to join, in the provider and in the simulator. Every bucket record would also have to be appended again to stay provable. |
| Keep anchors in a second log that rotates | Not built. It changes the proof format, and leaves decisions and challenges. |
| **Prune single records, and keep the hashes that the others' proofs need** | Chosen. No format or client changes. |

A cursor examines each record once, when it is 7 days of uptime old. A record that is still current then, such as a bucket's last agreement, is remembered with its
feeds, and goes when the cursor reaches its replacement. Two pruned siblings merge into their parent's hash, so a stretch of anchors costs a logarithmic number of rows.

Pruning is part of the state machine and not a background job of each node, because rules read these rows: a dispute's answer names an anchor.

The first provider record of each incarnation stays, because a provider decides which buckets to recover by their position before that record.

## Free operations

A fee on everything was rejected: a company-paid owner has no credits, and must still be able to move its bucket. One shared budget for keys without
credits was rejected because one key could use it up for everybody. So each allowance belongs to something that was paid for, or whose number is limited: a bucket, a provider or a funded account.
New accounts share one budget, since otherwise one credit could walk through any number of fresh keys, and exhausting it only makes others pay 0.0001 credits.

## Measurements

| Test | Result |
|---|---|
| 2,000 s of anchors, decisions, purchases, posted checkpoints and challenges; 10 s retention | 3.2 MB of records. The state was 47,874, 47,748, 48,000 and 47,874 bytes at each quarter. |
| 114 logs of the first release, pruned and not | The same roots and results. Every remaining record proves, and each feed keeps its latest records. |
| A real node, 6,000 decisions and 60 anchors a second for 8 minutes, 10 s retention, 2 MiB snapshots | 20 to 78 MB of state on disk, as compaction comes and goes |
| Three real nodes, 500 writes and deletions and 50 migrations a second, after the compaction at about 470 s | 48 MB with 10 s of retention, and 115 MB with 7 days. No violation in either. |
| One migration among 180 anchors | 4,769 bytes for good with all its steps; 1,934 with only its continuity proof |

The first test at first grew by 219 bytes a second: each purchase left three emptied rows in the table of expiring loads, which nobody had counted.

## A migration's steps

The first version kept `Opened`, `Confirmed`, `Released` and each epoch's last agreement, because a provider with an old cursor needs them to end its part
in a bucket. With their feed rows and sibling hashes they were 60% of a migration's bytes, or 31 of 52 GB a year. They also made a provider that lost its
disk replay every bucket that it had ever held, and a repair scan them: about 550,000 more each year.

| Option | Result |
|---|---|
| Prune a step once its provider has been online since | Rejected on paper. A restored disk goes back to before it, and a heartbeat does not show that the feed is current. |
| Treat a cursor in the pruned part as a lost disk | Rejected on paper. Two primaries that return after eight days may hold the only copies. |
| Keep a tombstone per provider and step | Not built. About 300 bytes per migration for good, and the feed still grows with the years. |
| **The provider asks about the buckets on its disk** | Chosen. The ledger derives `Aborted`, `Confirmed`, `Released` or `Closed` from its current rows. |

The provider applies an answer only after its feed has passed the history size of that answer. It is then an old record that is repeated, which the
epoch checks already ignore. Applied at once, `Aborted` for epoch 3 could overtake the activation of epoch 2 and retire a new primary. A flag in its journal
makes the pass survive a crash. The pass follows the replay and does not precede it, because pruning can overtake a replay.

## The pace of pruning

A step examined 512 records, and the next was due 20 ms later. That assumed that a record's feed entries are beside the cursor. A renewal's record instead replaces an old agreement, whose three entries are in three other rows. So after
a renewal of 3 million buckets, each step made 1,536 scans of about 0.13 ms, and another step was always due. `remove_indexes` had 62% of the node's profile, its memory rose from 1.3 to 2.6 GB, and calls timed out for minutes.
[The daemon's run](account-daemon.md#through-shortened-terms) showed it, because its retention was 1 minute. With the default, it would have come 7 days after the renewal.

The first guess was that the scans crossed tombstones. But an entry that is being removed is in the first row of its scan. The profile has the time in loading a block of each run.

| Option | Result |
|---|---|
| Store each feed row's key with the kept record, and use point reads | Not built. It changes a stored row, and each removal would still rewrite up to 1.6 KB. |
| Measure the time that a step takes | Rejected. Pruning is part of the state machine, so it must be deterministic. |
| **End a step at 128 old entries, and allow 2,000 scans a second** | Chosen, from version 4 of the rules. |

By those figures a step takes about 25 ms, and pruning a quarter of the applying thread. It removes about 450 replaced agreements a second with 60 providers, and 120 with 600, where monthly renewals of 30 million buckets need 12.
Each step also scans every provider's feed. So records other than anchors are now pruned at up to 17,000 a second with 60 providers, and 1,700 with 600. A longer burst only stays on disk for longer.

## What remains

An epoch's record, its activation with two co-signed checkpoints, the row that finds them, their sibling hashes and the epoch's cause.

The tree's space overhead with a full week in several levels is not measured. Deleted rows stay on disk until their tombstones are compacted down to them.
