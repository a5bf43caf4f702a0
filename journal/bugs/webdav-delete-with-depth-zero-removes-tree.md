# A WebDAV `DELETE` with `Depth: 0` removes a whole tree

Status: fixed. Rank 4. Found by an independent model-run test.

**Class** unrequested removal.

**Trigger** Bad input: `DELETE` of a directory with files, with `Depth: 0`.

**Got** 204, and its files are removed. Their history stays.

**Expected** 400, as for `Depth: 1`.

**Cause** `delete_items` of `dav-server` calls `remove_dir`, which should fail for a non-empty directory. `VaultFileSystem` (commands/files/webdav/file_system.rs) removes the tree.

**Same mistake** None found.

**Repeats** 3 of 3. The control passes.

**Fix** That request gets 400 if the directory is not empty.

**Cost.** That request is now refused.

**Test** `encoded_paths_and_unusual_headers_have_their_standard_meaning` in `tests/end_to_end/webdav.rs`.
