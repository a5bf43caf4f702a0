# A WebDAV `MOVE` answers 201 although a part of the tree stays behind

Status: fixed. Rank 2. Found by an independent model-run test.

**Class** false success.

**Trigger** Plain use. Another device edits a file while its directory is moved. The edit is saved first.

**Got** 201. The destination has the old contents, and the source still exists with the edit.

**Expected** The edit moves too, or the status names the path that stayed, as `mv` does in `kept`.

**Cause** `finish_change` (commands/files/webdav/file_system.rs) discards `MoveReport::kept`.

**Same mistake** `Session::rename_tree` (bucketlog-api/src/session.rs) drops the report too.

**Repeats** 3 of 3 runs, each of 40 attempts. The control passes.

**Fix** The record of a `MOVE` has no effect if another entry precedes it, so the server starts again and moves the edit too. A path that still stays, between two buckets or in the last attempt, is listed in a 207. See [the design](../webdav-commits.md).

**Cost.** [The design](../webdav-commits.md#costs-and-what-remains) lists the costs.

**Test** `conditional_move_has_no_effect_after_another_devices_change` in `tests/files/shares/conditions.rs`.
