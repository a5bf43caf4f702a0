# The files show what the footers cover

## Problem

The writer's cursor stood for what the bulk disks hold. It advanced past failed writes, past footers in the data directory, and past footers without entries. `restore-journal` then recovered less than
`unprotected_bytes` had promised.

## Decision

With bulk disks, a position is protected only if a bulk disk has a footer with entries for it. The metric, the next hole and the bound for dropping signatures all follow from the list of files, and the
cursor is gone. Each use walks that list, which has an estimated 375,000 files at full size. That was not measured.

| Question | Choice | Rejected, by argument |
|---|---|---|
| Where to record that a footer has entries | Its name ends with `-entries.footer`, which its checksum covers. | In the contents: a start would have to read every footer. |
| Footers of release 0.4 | With bulk disks, each is written again from the journal. | Inferring the flag from the items: one footer can be merged from both kinds. |
| How to replace one | In steps, but with one file for exactly its range, which can exceed 4 MiB. It waits while the journal is damaged there. | Several files of 4 MiB: the first would displace the old footer, which may be the only copy of the remaining records. |
| No bulk disk takes a footer | It goes to the data directory, counts as unprotected, and moves later. | Only retrying: the records would have only their parity meanwhile. |

A footer never moves from a bulk disk to the data directory, also not by a merge. An unreadable range is skipped for 30 s, so it blocks no later footer.

## Compaction

A check held the compaction lock, so each footer waited for the rewrite of a whole segment. A check needs only that no file is replaced meanwhile, so it now shares a lock with that one step.
Both still share the disk's budget.

## Costs

An upgraded store with bulk disks reads its journal once more and writes all footers again. Until then `unprotected_bytes` shows the whole journal, although the old footers remain usable.
Release 0.4 ignores the new files.
