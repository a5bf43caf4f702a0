# Members read an edit of a note that an outdated `sync` directory had moved out

Status: fixed, within the limits below. Rank 1. Found by an independent model-run test.

**Symptom.** An open shared note is saved, or a member changes it. On a device that has not synchronized since, the user runs `mv team/note private; bucketlog sync`. The note stays in the folder, and the members read the next edit.

**Cause.** A remote edit wins over a local removal, so `sync` appended nothing to the folder. Its log equaled that of plain editing.

**Fix.** Before `sync` downloads such a file of a shared folder again, it writes the current version once more with the [mark of a substitution](members-read-edit-after-sync-replaces-moved-note.md). The record is conditional on the log's size, so it replaces no concurrent edit. A flush counts a marked write also if the contents are equal.

| Option, by reading only | Why it was rejected |
|---|---|
| Refuse when in doubt | No rule on the folder's log could tell the two cases apart, so it would refuse every second save of a shared note. |
| Search the other buckets for a copy before each save | Each save would need the histories of the vault and of all folders, and would fail after a `cp -p` of the note. It misses a move out of the synchronized directory. |
| Let `sync` remove the newer version | It removes an edit that the user has not seen. |

**Still open.** `sync` marks nothing if a member has renamed the note meanwhile, because its path then has no remote file. The same holds for `put`, for a name of over 220 bytes, and if other entries precede every attempt. A compaction of the marked version drops the mark.

**Cost.** One record and one more version of each such file [for each device](failed-downloads-mark-forever.md), which `gc --keep` counts. A write that another device has already based on the previous version causes a conflict copy. The open note's edit also fails after the outdated directory has removed the note, or renamed it within the folder.

**Tests.** In `documents::identity`, `edit_fails_after_an_outdated_sync_has_moved_its_file_out` failed without the fix in its first case.
`edit_fails_after_a_members_rename_and_an_outdated_move_out` is the expected failure.
