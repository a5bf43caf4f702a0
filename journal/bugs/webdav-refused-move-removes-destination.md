# A WebDAV `MOVE` that can never succeed removes its destination, and can empty a shared folder for all members

Status: fixed. Rank 2. Found by an independent model-run test.

**Class** Files removed by a refused request. They stay in the history.

**Trigger** Plain use, with the default `Overwrite: T`:

1. A read-only member moves a file out of the folder, over a private file.
2. An owner moves a directory over a shared folder.

**Got**

1. 403, and the private file is removed.
2. 207 with a status of 409. The folder is empty for all members, and the source has not moved.

**Expected** The move succeeds, or nothing changes.

**Cause** `run_request` in `crates/bucketlog/src/commands/files/webdav/mod.rs` lets the library remove the destination before `Namespace::rename_tree` checks access. `Namespace::remove_tree` empties an own folder but keeps its directory, so `VaultFileSystem::remove_tree` returns `Exists`.

**Same mistake** `DELETE` of an own folder empties it, and answers 409. A disconnect during `MOVE` lost the destination in 3 of 20 trials.

**Repeats** 3 of 3. The control passes.

Similar public reports: keeweb/keeweb 1305, dotCMS/core 22536.

**Fix** `Namespace::rename_tree_if` checks access first, and replaces the destination in the record that writes it. A `DELETE` of a tree with one of the user's own shared folders gets 403 and changes nothing. See [the design](../webdav-commits.md).

**Cost.** [The design](../webdav-commits.md#costs-and-what-remains) lists the costs.

**Test** `refused_request_changes_no_file` in `tests/end_to_end/webdav.rs`.
