# A WebDAV `PUT` with an ended lock's token overwrites another editor's version

Status: fixed. Rank 2. Found by an independent model-run test.

**Class** lost update.

**Trigger** Plain use. An editor locks a file, and the server restarts. A second editor saves. The first then saves with `If: (TOKEN)`.

**Got** 204. The second editor's version is replaced with no conflict copy, and stays only in the history.

**Expected** 412.

**Cause** `dav_if_match` of `dav-server` accepts any token for an unlocked path. `run_request` (commands/files/webdav/mod.rs) does not compare it with the current locks.

**Same mistake** A token after `UNLOCK`; by reading, also after an import, which drops all locks.

**Repeats** 3 of 3. The control passes.

**Fix** The server evaluates `If` itself. A token is true only while its lock exists, and a malformed header gets 400. See [the design](../webdav-commits.md).

**Cost.** [The design](../webdav-commits.md#costs-and-what-remains) lists the costs.

**Test** `lock_binds_running_uploads_and_ends_with_its_token` in `tests/end_to_end/webdav.rs`.
