# A WebDAV `DELETE` with `If-Match` removes a newer, confirmed version

Status: fixed. Rank 2. Found by an independent model-run test.

**Class** lost update; the history keeps the version.

**Trigger** Plain use. Two clients of one server send `PUT` and `DELETE` at about the same time, both with the file's current ETag in `If-Match`.

**Got** Both get 204, and the file is gone, with no conflict copy.

**Expected** One gets 412, or the edit survives the removal.

**Cause** The precondition uses the request's first lookup, but `VaultFileSystem::remove_tree` (webdav/file_system.rs) passes no base. `Vault::remove_paths` (bucketlog-files/src/garbage.rs) refreshes again and removes whatever is current. journal/webdav.md fixes this gap only for `PUT`.

**Same mistake** Seen with `MOVE`: with `If-Match` it moves the newer version (35 of 60), and two with `Overwrite: F` and one destination both get 201 (14 of 30). A `MOVE` whose source stays because of a concurrent `PUT` also gets 201.

**Repeats** 3 of 3 runs, in 36 to 41 of 100 attempts. The control passes.

**Fix** `DELETE`, `MOVE` and `COPY` commit on the condition that the versions that they have checked are current, and otherwise repeat their checks. The server orders its own requests for overlapping trees. See [the design](../webdav-commits.md).

**Cost.** [The design](../webdav-commits.md#costs-and-what-remains) lists the costs.

**Test** `only_one_of_the_requests_with_the_same_precondition_succeeds` in `tests/end_to_end/webdav.rs`.
