# An edit belongs to a file, not to a path

## Problem

A queued edit had only the path at which its editor had opened the file. The flush gave it to whichever bucket held that
path, and followed the renames of the path's last version. Ten reports came from this, the worst of them a private edit
that members could read.

## Design

Each editor has a state (`queue/editors.rs`): a `Location`, the contents that it last had, the index of its last known
commit, and the keys that may have signed its commits. The edit's value has a copy. A flush that changes the path, the
bucket or the keys stores the state under `editors/` **before** it writes. So every later commit is at the stored path,
and in the edit table under a stored key. `document/resolution.rs` takes that commit from the table, and then follows the
logged events. An ordinary autosave therefore writes nothing more than before.

A move between buckets has no link in any log, and adding an operation would change how 0.4 replays. The moving device
stores the move under `moves/`, between the copy and the removal. It counts only if the log has [that removal's record](bugs/private-edit-follows-failed-move.md).

Values have version 5 and a new prefix, so a running 0.4 neither saves them by path nor reports them as damaged. Values of
version 4 stay where they are until they are saved. Their state is inferred from `origin` and from the opened contents.

## Options that failed or were rejected

- **Storing the state after each save** adds a synced write to every autosave, and the edit table is still needed for a lost
  reply. It was not built.
- **An editor that opens a queued edit starts at that edit's current location.** The model (seed 222) showed it overtaking
  its base, which was still assigned to the previous bucket.
- **It starts at that edit's last commit instead,** so that both take the same route. That failed in 10 of about 390 seeds:
  it then depends on links that `gc` may drop, and an editor that opens a queued removal creates its file under the old
  name. It now starts at the current location, and waits until its predecessor has left the queue.
- A cancelled removal replaces the editor's last commit in the table, so the editor's own earlier removal looked like another
  device's (seed 233). The state is now stored before a cancellation.
- A new file followed only the ancestors that existed when it was opened, so it failed if its directory was created and shared
  elsewhere meanwhile (`devices::model`). It now follows an ancestor from its creation on. It still enters no accepted folder.
  That [disclosed a note](bugs/new-note-follows-unrelated-directory-into-share.md), so it now follows no rename of another
  device's later directory.

## The model

`documents::model` in bucketlog-vault runs random edits of two devices. With the queue of 0.4, 5 of 40 seeds failed with an edit
that was listed under a file's old name or its folder's old name. Of the others, 34 stopped at a mistake in the test, and the
run was not repeated. So only the directed tests in `documents::identity` have shown the other reports without the fix.

## Costs

None of these was measured.

- If the file or a new file's parent has changed elsewhere, the flush loads the bucket's history, once per process.
- `open_document` reads the whole queue once after each change of a catalog. Each read of the queue lists two prefixes, and
  reads one state per edit.

## Not fixed

- Another device's move into a folder leaves the edit in the vault. Its move out of a folder makes the edit [fail](moves-between-buckets.md).
- An edit that is sent while its file is being renamed lands under the old name.
- A link that `gc` drops before the editor's next flush is lost, and the edit creates the old name in the same bucket.
- Offline, a process without the history lists an edit under its old path if the rename precedes the latest snapshot.
