# A WebDAV `PUT` with an ended lock's token overwrites another editor's version

Status: open. Rank 2. Found by an independent model-run test.

**Class** lost update.

**Trigger** Plain use. An editor locks a file, and the server restarts. A second editor saves. The first then saves with `If: (TOKEN)`.

**Got** 204. The second editor's version is replaced with no conflict copy, and stays only in the history.

**Expected** 412.

**Cause** `dav_if_match` of `dav-server` accepts any token for an unlocked path. `run_request` (commands/files/webdav/mod.rs) does not compare it with the current locks.

**Same mistake** A token after `UNLOCK`; by reading, also after an import, which drops all locks.

**Repeats** 3 of 3. The control passes.

**Test** `tests/known-bugs/2-webdav/webdav-released-lock-token-overwrites.py`, an expected failure.
