# Durable checks, and the check of the whole journal

## Problem

Five reports showed a provider that declared itself repaired while entries were missing. A restore checked only the ranges that the mover had not marked, a rollback checked nothing, and
a restart forgot all known damage. In a sixth, a rewrite discarded bytes that no check had failed to read. The invariants are now:

1. After a restore, lost state or an upgrade, the store reports damage until a check has located every entry.
2. A restart forgets no pending check.
3. Compaction gives up unreadable bytes only if the last check has failed at exactly those, and every entry there has another copy.

## Options

All were argued only, except the chosen ones.

| Question | Option | Result |
|---|---|---|
| What to check | Make the moved ranges exact | Rejected. A blob stays behind for four different reasons, and a footer without entries is a fifth. |
| | Walk the index | Rejected. It reads each entry at random. |
| | **Walk the journal** | Sequential, and the same code as the scrub. It sees only rows that a record lists, so the index is rebuilt whenever a later history may have changed spilled segments. |
| How to schedule it | One damaged range over the journal | Rejected. It would absorb each new report, and block the repair of bulk segments for hours. |
| | **A cursor with the lowest priority** | Its findings become ordinary damaged ranges. |
| Where to store it | A file | Rejected. It needs free space, and could become durable before the repairs that it reports. |
| | **The metadata key `store/pending-checks`** | It is ordered with the repairs. A store without the key is from an earlier release, and is checked once. |

A marker file carries the request from `restore-journal`, or from the discovery of foreign footers, until the key is durable.

A moved blob whose header the journal lacks is copied back, because its deletion would remove the only header. A sampled step of the scrub, which skips lookups, could end a repair without locating
anything. It now looks up every entry within a damaged range. Compaction and the mover report the damage that they meet.

## What the simulation found

`recoveries.rs` runs 40 random operations for each seed: writes, restarts, restores, rollbacks, spills, added and removed disks, zeroed sectors and transient read errors. Whenever the store reports no
damage, it reads every entry. The first 2,800 seeds found five further bugs:
[a skipped pack](bugs/replay-skips-pack-before-run.md), [a damaged vote](bugs/damaged-vote-is-forgotten.md), [an unsigned pack](bugs/truncated-log-ends-with-unsigned-pack.md),
[a segment that is never rewritten](bugs/partly-covered-segment-is-never-rewritten.md), and the following wrong guess.

The guess was that foreign footers show every rollback that matters for the index. A later history can compact a spilled segment before it has written any footer. So any lost state now rebuilds the index
if segments are spilled, and the provider reopens its store for that after it has detected a rollback.

## Costs

- Each upgraded store, and each store with lost state, reads its journal once within `background_disk_percent`. With one disk, that includes all blobs. This was not measured on a large store.
- A recovery period lasts until that check ends, also after the loss of one bucket's record.
- Lost state with spilled segments costs a rebuild of the index.

## Not done

- The record of a bulk segment's damage is lost with the data directory, or with the part of it that a rollback drops. The scrub or a read finds that damage again.
- The scrub does not report a compacted file of whose table only one copy is damaged. One seed zeroed both copies in turn, and then removed the disk with the footers, which lost state.
- A spilled segment can be compacted for a collapse or a pack that has no footer yet. A restore within those seconds then truncates that log further, and peers supply the rest.
