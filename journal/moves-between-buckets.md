# How an editor handles another device's move out of a shared folder

## Problem

A move between buckets is a copy in one log and a removal in the other. An editor on another device saw only the removal, and [restored its file for the members](bugs/members-read-edits-after-move-by-other-device.md).

## Options

The last three were built.

| Option | Result |
|---|---|
| A new operation in the vault's log that links the two | It is exact, but covers neither release 0.4 nor `sync`, which stores a local `mv` as unrelated changes. It must also outlast compactions without keeping a deleted name. |
| A mark on the removal in the folder | The same gaps, and any member can forge it. |
| No edit restores a removed file in a folder | It breaks the rule that an edit wins over a removal. |
| Recognize the copy, and follow it | Commits 92a08167 and 791db348. Equal contents do not identify a file, so edits [reached other files and other members](bugs/edit-of-removed-shared-note-goes-to-unrelated-file.md), and removals removed them. |
| Recognize a possible copy, and fail | Commit 33640290. It compared contents, times and names in all of the user's buckets, and [missed a file that had kept none](bugs/members-read-edit-after-sync-moves-changed-note.md). |
| **Fail unless another user has removed the file** | Chosen. The log proves each entry's author, so nothing is inferred and no other bucket is read. |

The check covers each removal of the file or an ancestor since the editor's last version, because a member may remove and restore a file before the user moves it. A record that replaces the file is no removal.
An author counts as another user only while the folder's policy lists its key. The device ID in a record is not used, because any writer can state any.

The editor's state keeps the removal until its next write, so that neither a cancelled removal nor a second editor skips the check. The edit is saved at its own path if the user has written the file back unchanged.

## An edit that is in flight

Each flush starts from a fresh checkpoint, so no text that was typed after the move's end is ever sent. An earlier text could still be saved just after the removal, and restore the file.

| Option | Result |
|---|---|
| Remove the restored file | Tried. It loses the edit if another tab has just taken it from the queue, and the history keeps the text. |
| A replay rule that rejects a write of a removed path | It needs no repeats. Release 0.4 would apply that write, so the members' catalogs would differ. |
| The record expires unless it is the next entry, in every attempt | A member's upload would stop all autosaves in the folder. |
| **It expires in four of five attempts** | Chosen. All releases apply that rule. |

## Costs

Only the second was measured.

- A save in a shared folder takes one more round trip. A handle saves a folder's edits one at a time instead of eight, and each suspends the handle's own uploads if one of their packs precedes it.
- While other devices write to the folder, a save takes up to five records, each with the note's text of up to 64 KiB. They use the quota until `rm` or `gc`. With three notes that were saved at once, an
  independent model-run test measured a median of 0.51 s per save, against 0.14 s before.
- An edit that restores a file in a folder needs that folder's history, and reads the entry of each removal.
- The user must copy the text of a refused edit and discard it. That happens after every removal by the user's own devices. It also happens after another user's, if that user has been removed or has
  changed keys since, the folder has been imported, or the removal's entry was deleted over 7 days ago.

## Limits

- A record that has no effect stays in the log until the next `rm` or `gc`, and members have its key. Its text precedes the end of the move.
- If the move ends during the fifth attempt, that edit restores the file, and the editor's later edits fail. They stay in the folder if that flush is interrupted.
- A save before the move's removal keeps the file in the folder. `mv` says so, and the bindings' `rename_tree` fails.
- If a new file has taken the path by the next `sync`, there is no removal, and [the write is marked as a possible substitution](bugs/members-read-edit-after-sync-replaces-moved-note.md).
- The edit is listed under the old path.
