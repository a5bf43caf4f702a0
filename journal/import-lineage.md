# The current bucket of an owner who imported with an earlier release

## Problem

Three releases left three kinds of evidence. 0.1 named no successor, 0.2 named it in the replaced log, and 0.3 commits it on the ledger. Release 0.3 also
had to run beside 0.2, so it could never stop looking: each command guessed from write IDs whether a bucket might be an old import. An unreadable bucket, or one
whose first entry is collapsed, always might. Seven known issues came from that, and two of them hit owners who had never run an old release.

Nodes now [refuse earlier programs](release-refusal.md), so the old evidence is final.

## Options

| Question | Option | Result |
|---|---|---|
| Where is the result kept? | In the profile | Rejected. A recovered device would guess again, perhaps differently. |
| | A ledger row for every owner | Rejected. Most owners have one bucket and no lineage. |
| | **A row for an owner with a bucket 1** | Chosen. Creating bucket 1 under rule version 4 writes it, so nothing is ever inferred for a new owner. |
| How is it recorded? | One step per replaced bucket, as in 0.3 | Each step changes a generation, which the inference reads. An interruption then resolved an ambiguity silently, which took three extra steps to prevent. |
| | **One `LineageRecord`** | Chosen. It is atomic, and the ledger accepts one per owner. |
| Who records it? | Every command that infers, including `init --recover` | Rejected. An application with independent buckets can look like a lineage, and a command that only reads would make one of them read-only. |
| | **`switch`, and an import that replaces the phrase's bucket** | Chosen. An SDK import of another bucket still records only its own chain, with the steps of 0.3. |
| What if it is ambiguous? | `import --roll-back` chooses, as in 0.3 | It had to remove access before its first step, so a failed import [dropped it](bugs/failed-rollback-drops-access.md). |
| | Record the choice with the import's commit | Not built. The import's earlier steps already change what the inference reads. |
| | **Only `switch --bucket-index` chooses** | Chosen. It accepts a bucket without a majority, or an owner whose buckets are all lost could not restore. |
| When are the chosen bucket's grants removed? | Before the record, as in 0.3 | That fails without a majority. The bucket then returned with its grants, and other buckets' devices wrote to it. |
| | **Behind a ledger fence that the record sets** | Chosen. Whichever device of the owner removes the fence removes the grants and the manager first. |

## Wrong guesses

The plan was to let only the ledger name the current bucket. But `ledger resume --accept-data-loss` can lose a commit that the replaced log still shows. Devices
follow that log and write to the successor, while recovery and the next import would use a bucket that refuses writes. So a successor that a log names is still
followed, and recorded by the next import or switch. It is the owner's signed statement and no guess. `successor_whose_commit_the_ledger_has_lost_stays_current` covers it.

The record was also expected to close [device-on-undone-import-needs-switch](bugs/device-on-undone-import-needs-switch.md). The only evidence is in a deleted log, so it cannot.

## Deleted

These only let 0.2 run beside a later release: `stop_unrecorded_import`; the ledger's refusal of a new bucket during a commit, which stays for the replay of version 3, with
`finish_replacement`; the `ReferToSource` transaction of each import, and the agreement that named the source as a successor; the primaries' check for a reopening policy;
`block_version_2_collection`; and two fallbacks of the salvage. The checks for writes that 0.2 saved in an unfinished import stay, because those are stored data.

The inference itself stays too, in `client/src/lineage.rs`, for as long as an owner may not have run `switch`.
