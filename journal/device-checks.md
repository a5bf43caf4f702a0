# Independent checks of the device's imports, storage and file fixes

A model that wrote none of these changes ran debug builds on real processes, at a load average of 80 to 180 on 32 cores. The first runs used `f931d73a`. Each upgrade started from a network
and profiles that a released program had used. The scenarios were one-off scripts; each bug has a test in the repository.

## Bugs

| Bug | Result |
|---|---|
| [chosen-bucket-follows-stale-successor](bugs/chosen-bucket-follows-stale-successor.md) | Fixed |
| [An offline `append` exits 1 after an import](bugs/first-append-after-import-fails.md) | Fixed |
| [A write of an earlier release is sent under a revoked key](bugs/interrupted-append-uses-revoked-key.md) | Fixed. It showed with 0.2 and 0.3. The scenario hung with 0.1, so that is not checked. |
| [late-wakeups-stretch-lock-timeout](bugs/late-wakeups-stretch-lock-timeout.md) | Fixed |
| [forked-child-keeps-write-locked](bugs/forked-child-keeps-write-locked.md) | Fixed |
| [append-after-revocation-is-saved-twice](bugs/append-after-revocation-is-saved-twice.md) | Fixed by withdrawals, a change of the protocol. |

## Imports

| Scenario | Passed |
|---|--:|
| An ambiguous `switch` of an owner of 0.1, killed at 15 points among its 118 network writes, and twice not killed. Then recovery, a guest's write, the repetition and an import. | 17 of 17 |
| An import of such an owner, killed at 15 points among 165, and twice not killed. Then a write, a revocation and the repetition. | 17 of 17 |
| A choice while the primaries of a bucket of 0.2 are down | 2 of 4, and 4 of 4 after the fix |
| An SDK import of the phrase's bucket or of an independent one: after no import or one by 0.1 or 0.2, before or after `switch`, with the source kept or deleted | 24 of 24 |
| One `append`, left unconfirmed six times between random imports, rollbacks and switches | 24 of 24 |

The first three rows also passed on the final code. The last two ran with the first version of the fixes.

## Storage

Each profile had sync state, a cache, a grant and an unconfirmed `append`. Those of 0.2 and 0.3 also had three edits that the release's notes example had queued. After the fault, another device
ran an import, a revocation, a migration, an `rm` or nothing. The check compared all files and blobs, and required one version of a queued new note.

| Scenario | Passed |
|---|--:|
| The first use after an upgrade from each release, killed at up to 15 points among its 47 to 97 renames, removals, syncs and new directories, or not killed | 48 of 48 |
| The same with `ENOSPC` from one kind of those calls | 18 of 18 |
| The same with six processes on the profile | 9 of 9 |
| Kept receipts of each release are listed unchanged, verify, and their writes are saved once (20 receipts) | 3 of 3 |
| The first start after an upgrade from 0.2 and 0.3 is offline, and shows the cached and queued notes | 2 of 2 |
| The notes example is killed after each of its first 99 writes, renames, removals and syncs. Each edit that it showed is saved. | 99 of 99 |
| The same on a full tmpfs with 0 to 13 free pages | 14 of 14 |

The 25 runs for release 0.3 were repeated after `54bbf0a7`, and 21 passed. In the other four, another device had imported before the profile's first `sync` since the upgrade. That `sync` now exits 1 for a
locally deleted file, names `rm --keep-history`, and removes nothing. This is that commit's rule for a bucket of unknown lineage. The later checks of those four runs did not run.

A kill follows its system call by a few milliseconds, so other threads may have made further calls. No run cut the power.

## File fixes

Variants of the seven fixes, combined with an import, a deleted and restored bucket, a revocation, a migration and an `rm`, passed in 68 of 68 runs. None had an outage.

## The original scripts

The 121 scripts for files, imports, exports, the queue and the client ran twice. 110 passed unchanged on `f931d73a`, and 117 in a second run with the first version of the fixes and these changes.

| Scripts | Result |
|---|---|
| `dispute-after-import`, `import-hides-lapsed-receipts`, `grant-fails-in-full-bucket` | Pass with the [earlier adaptations](original-reproductions.md). |
| `revoked-key-keeps-unfinished-import`, `recover-selects-unfinished-import` | Pass unchanged. The first run had inherited an ignored SIGINT. |
| `discarded-edit-is-saved`, `prepare-write-multiplies-timeout` | Pass with `create_document`. They opened a document offline with a new cache, which now needs the network. |
| `stopped-process-blocks-profile` | Showed the stretched lock timeout, and passes with its fix. |
| `known-identical-append-merged` | Caught a regression in the first version of the fix for an offline `append`. It passed three times with the final one. |
| `known-salvage-drops-last-round`, `record-parts-leak-quota`, `import-request-omits-entry-count` | Fail unchanged, as on release 0.3. Their adaptations were not repeated. |

## Wrong guesses

Two apparent duplicates were errors of the scenarios: an `append` that was meant to stay unconfirmed had exited 0, so the next one was a new write. A primary whose peers are killed issued no receipt in
12 attempts, so the script of the open bug pauses them. A new test expected a device to read from an unseen successor without the ledger, which also failed before the fix. It now expects exit 4 and the switch.
