# How an editor handles another device's move out of a shared folder

## Problem

A move between buckets is a copy in one log and a removal in the other. An editor on another device saw only the removal, and [restored its file for the members](bugs/members-read-edits-after-move-by-other-device.md).

## Options

The last two were built.

| Option | Result |
|---|---|
| A new operation in the vault's log that links the two | It is exact, but covers neither release 0.4 nor `sync`, which stores a local `mv` as unrelated changes. It must also outlast compactions without keeping a deleted name. |
| A mark on the removal in the folder | The same gaps, and any member can forge it. |
| No edit restores a removed file in a folder | It breaks the rule that an edit wins over a removal. |
| Recognize the copy, and follow it | Commits 92a08167 and 791db348. Equal contents do not identify a file, so edits [reached other files and other members](bugs/edit-of-removed-shared-note-goes-to-unrelated-file.md), and removals removed them. |
| **Recognize a possible copy, and fail** | Chosen. An inferred match never redirects a write or a removal. |

A version in another bucket is a possible copy if the removing device has written it, and it has the removed file's contents and one of the modification times that those had, or is a new file with its name. It must also be later than the file in the folder, or it could be that file's source, such as a template.
Two logs have no common order, so either of two facts counts: the editor's device did not know the version when it opened the file, or the version's record is dated later than the removed one's. The first needs no clock. The second covers a device whose cache
of the folder was older than that of the vault. Versions from before `share`, or before the file's last move out of the vault, never count.

The first design assumed that a wrong match reaches only a private file, whose history stays. That was wrong: the editor then followed that file through `share`, and empty files and templates match all the time.

The editor's state keeps the removal until its next write, so that neither a cancelled removal nor a second editor skips the check. The edit is saved at its own path if the removing device, or its own, has written the file back unchanged.

## Costs

None was measured.

- A save in a shared folder takes one more round trip. Members can read a record that has no effect, so a condition in the record would not do.
- An edit that restores a file in a folder needs the vault and its history. If one of the user's devices has removed the file, it also needs all other shared folders.
- Format 5 of the queue, which is not released, has four more fields per editor.
- The user must copy the text of a refused edit and discard it. That also happens after a plain removal, if the removing device had written an equal file, such as a backup, or one with its name.

## Limits

- An edit that is sent while the move is running can still reach the folder. It stays there, as beside any rename, and the editor's later edits fail.
  Removing it was tried, and would lose it if another tab had just taken it from the queue. The later edits stay in the folder if that flush is interrupted.
- A save before the move's removal keeps the file in the folder. `mv` says so, and the bindings' `rename_tree` fails.
- A file that `sync` finds moved, renamed and changed counts as removed.
- The search of other folders needs the removing device to be listed in the vault's policy or to have a version in the vault, and its clock not to lag behind the file's last save.
- The edit is listed under the old path.
