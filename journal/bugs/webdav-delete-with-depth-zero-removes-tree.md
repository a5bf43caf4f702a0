# A WebDAV `DELETE` with `Depth: 0` removes a whole tree

Status: open. Rank 4. Found by an independent model-run test.

**Class** unrequested removal.

**Trigger** Bad input: `DELETE` of a directory with files, with `Depth: 0`.

**Got** 204, and its files are removed. Their history stays.

**Expected** 400, as for `Depth: 1`.

**Cause** `delete_items` of `dav-server` calls `remove_dir`, which should fail for a non-empty directory. `VaultFileSystem` (commands/files/webdav/file_system.rs) removes the tree.

**Same mistake** None found.

**Repeats** 3 of 3. The control passes.

**Test** `tests/known-bugs/4-webdav/webdav-delete-with-depth-zero-removes-tree.py`, an expected failure.
