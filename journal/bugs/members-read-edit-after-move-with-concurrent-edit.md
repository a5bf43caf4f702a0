# Members read an edit of a note that an outdated `sync` directory has moved out

Status: open. Rank 1. Found by an independent model-run test.

**Symptom.** An open shared note is saved, or a member changes it. On a device that has not synchronized since, the user runs `mv team/note private; bucketlog sync`. The note stays in the folder, that `sync` downloads it again, and the members read the next edit.

**Cause.** A remote edit wins over a local removal, so `sync` appends nothing to the folder. Its log equals that of plain editing.

| Option, by reading only | Why it is not applied |
|---|---|
| Refuse when in doubt | No rule on the folder's log can tell the two cases apart, so it would refuse every second save of a shared note. |
| Search the other buckets for a copy before each save | Each save would need the histories of the vault and of all folders, and would fail after a `cp -p` of the note. It misses a move out of the synchronized directory. |
| Let `sync` remove the newer version | It removes an edit that the user has not seen. |
| Let `sync` write the current version again, with the mark of a substitution | This should work without a format change. The write must be conditional on the log's size, or it replaces a concurrent edit, and `list_file_versions` must count marked writes of equal contents. It is not implemented. |

**Test.** `documents::identity::edit_fails_after_an_outdated_sync_has_moved_its_file_out`, an expected failure.
