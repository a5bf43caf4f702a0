# A WebDAV `MOVE` answers 201 although a part of the tree stays behind

Status: open. Rank 2. Found by an independent model-run test.

**Class** false success.

**Trigger** Plain use. Another device edits a file while its directory is moved. The edit is saved first.

**Got** 201. The destination has the old contents, and the source still exists with the edit.

**Expected** The edit moves too, or the status names the path that stayed, as `mv` does in `kept`.

**Cause** `finish_change` (commands/files/webdav/file_system.rs) discards `MoveReport::kept`.

**Same mistake** `Session::rename_tree` (bucketlog-api/src/session.rs) drops the report too.

**Repeats** 3 of 3 runs, each of 40 attempts. The control passes.

**Test** `tests/known-bugs/2-webdav/webdav-partial-move-reports-success.py`, an expected failure.
