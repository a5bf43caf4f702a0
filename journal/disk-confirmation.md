# Confirming a disk before the provider uses it

## Problem

Release 0.3 opened the store for writing first, and asked the ledger and the peers afterwards. Start counts, kept in and beside the
data directory, were to reveal an old copy without the ledger, and extra disks stayed disabled until the ledger answered. Five open bugs
came from that order, three of which lost data. Reproduced on 0.3 with the tests of `tests/provider/startup.rs`:

| Test | Result on 0.3 |
|---|---|
| Three primaries start on snapshots while the ledger is down | They save sequence number 0 a second time. |
| A start without the last segment | It is refused, but has changed files. |
| A volume is mounted during the start | The old copy has already changed. |
| A volume is mounted over a serving provider | It keeps serving. |
| A peer knows a later signature than the ledger | The provider discards its votes instead of exiting. |
| A restart in an outage with a clock that is an hour slow | Its receipts are 3,600 s early. |

No local file can tell a snapshot from a disk that lost power at that moment. So the question is which other nodes must answer.

## Options

None was measured for speed; the choice rests on the schedules below.

| Option | Outcome |
|---|---|
| Checksummed start counts | Fixes one of five bugs. A snapshot of the last run still has the latest count. |
| Full recovery at every start | A power loss on all providers would halt every bucket, since recovery needs a peer that is not recovering. |
| Only the ledger confirms | Safe and the smallest. But one restart in an outage stops each of that provider's buckets, and a provider without a direct route to the ledger could never start, because tunnels need links. |
| Any two peers confirm, by the last signature that they received | Three primaries that roll back together confirm each other. That is the original fork. |
| Two peers that the ledger has confirmed, by the last signature | Activation is per disk, not per bucket. In a quiet network two unrelated providers have no recent signature, so all three primaries would activate old copies, and lose their state when the volumes return. |
| Every provider that shares a bucket confirms | Safe, but one of 60 is usually down, and an old copy does not know its later buckets. |
| The ledger, or two witnesses, with announced positions and a link rule | Chosen. |

## Design

`bucketlog_protocol::startup::Startup` takes the read-only disk's state, the ledger's record and polls of the peers, and returns refuse, serve
or register. The store writes nothing before that.

- **Announced positions.** Every link carries the sender's journal position each 1.5 s if it has changed, so any linked peer knows about as much as the
  ledger. They are unsigned, which saves a signature per tick. An unsigned position therefore never causes a refusal or a recovery: it only makes
  the provider wait for the ledger. One lying provider can thus make every restart in an outage wait.
- **The poll is a link's first frame.** Each side sends its `Hello` without waiting, so a starting provider connects, reads it and closes. That needed no new service.
- **The ledger gets 2 s.** Otherwise nearby peers would always answer first, and the better witness would go unused.
- **The link rule.** Two outdated witnesses can still activate an old copy. It must not vote with other old copies, so a provider that the ledger has
  not confirmed links only to its witnesses. The first draft required only that one end of a link be confirmed by the ledger. On paper that forks: A anchors a write,
  all three roll back, the ledger confirms B and C, which had not anchored it, and A starts on two outdated witnesses. So a witness must also have known the provider since before
  its restart.
- **Ledger time** comes with the answers. With witnesses it is the median of theirs and the local clock, so one wrong clock or one liar does not decide it.
  A majority of liars did, so a provider now [waits unless the witnesses confirm its clock](bugs/lying-witnesses-outvote-wrong-clock.md).
- **A late mismatch** in a session that the ledger has not confirmed ends the session without a marker, and only the ledger confirms the next one. After the ledger's confirmation, a
  peer's later signature starts a recovery without consent: the ledger already has this start's position and would refuse the later disk, so an exit would preserve nothing.
- **A disk that has lost its incarnation record** needed no consent in 0.3. A provider whose only segment is missing looks the same, so its positions are now checked too.

## Model

`StartupModel` runs `Startup` and the link rule with two writes, three stops, rollbacks to the initial disk, any subset of responding nodes, and two witnesses that have missed everything.

| Configuration | Property | States |
|---|---|--:|
| Three rollbacks | No anchored write is replaced | 859,914 |
| The same with a Byzantine primary | The same | 7,081 |
| Two rollbacks | No write is replaced | 646,094 |
| One rollback and a Byzantine primary | The same | 3,455 |
| Without the link rule | Violated | |
| Three rollbacks past a write that nobody anchored | Violated: the limit below | |

Each passing configuration also reaches a state in which a primary that restarted without the ledger saves a write. With four stops, and steps after the second write, the four had
16,965,227, 33,010, 12,815,654 and 15,312 states and passed in 152 s, which is too slow for every test run. Rounds that the ledger decides are not modeled.
The simulator's providers still start without waiting, which permits more schedules than the product has.

## Cost

- A bucket with two primaries that restarted during a ledger outage waits for the ledger, also for reads. In 0.3 it continued. Salvages still work.
- One restart in an outage takes 2 s longer. Any start waits up to 0.8 s longer if a peer's host does not respond, and opens one more connection to each peer.
- A rollback that only a peer reveals at startup now needs `accept-disk`.
- Two outdated witnesses, with the ledger and all informed peers unreachable, activate an old copy. The provider is then one faulty primary.
- An old copy of `data_directory` is accepted if the extra directories hold every later segment, because the journal is then complete. The start counts refused it.

## The limit

If all three primaries roll back past a write that no anchor has witnessed, every node is in the state of an execution without that write, in which it must continue.

The first test of this expected a second device to write and the first to report `Fork`. Both guesses were wrong. The first device's read retries present its checkpoint to the primaries,
which store it as their target, so the bucket halts instead of forking. And if the second device writes first, the first gets a verification error (`RootMismatch` from all three), not `Fork`.
Both orders are now tests. A second attempt waited for `lagging_buckets`, which also counts the brief catch-up after any restart.
