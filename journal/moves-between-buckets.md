# How an editor follows another device's move out of a shared folder

## Problem

A move between buckets is a copy in one log and a removal in the other. An editor on another device saw only the removal, and [restored its file for the members](bugs/members-read-edits-after-move-by-other-device.md).

## Options

Only the last one was built.

| Option | Result |
|---|---|
| A new operation in the vault's log that links the two | It is exact, but covers neither release 0.4 nor `sync`, which stores a local `mv` as unrelated changes. It must also outlast compactions without keeping a deleted name. |
| A mark on the removal in the folder | The same gaps, and any member can forge it. |
| No edit restores a removed file in a folder | It breaks the rule that an edit wins over a removal. |
| **Recognize the copy** | Chosen. |

A version in the vault is the copy if the removing device has written it, and it has the removed file's contents and modification time. It must also be later than the file in the folder, or it could be that file's source, such as a template.
Two logs have no common order, so either of two facts counts: the editor's device did not know the version when it opened the file, or the version's record is dated later than the removed one's. The first needs no clock. The second covers a device whose cache
of the folder was older than that of the vault. Versions from before `share`, or before the file's last move out of the vault, never count, so an editor cannot move in a cycle.

A wrong match gives the edit to a private file with the same contents, whose history stays. In another shared folder it would disclose the edit, so a match there only makes the edit fail.

## Costs

None was measured.

- A save in a shared folder takes one more round trip. Members can read a record that has no effect, so a condition in the record would not do.
- An edit that restores a file in a folder needs the vault and its history. If one of the user's devices has removed the file, it also needs all other shared folders.
- Format 5 of the queue, which is not released, has three more fields per editor.

## Limits

- An edit that is sent while the move is running can still reach the folder. It stays there, as beside any rename, and its flush saves it and the later ones in the vault.
  Removing it was tried, and would lose it if another tab had just taken it from the queue. The later edits stay in the folder if that flush is interrupted, or if the destination is another folder.
- A file that `sync` finds both moved and changed has no equal copy, and counts as removed.
- The search of other folders needs the removing device to be listed in the vault's policy or to have a version in the vault, and its clock not to lag behind the file's last save.
- Until its flush, the edit is listed under the old path.
