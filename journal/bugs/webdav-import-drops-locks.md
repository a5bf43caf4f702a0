# An import releases every WebDAV lock, although the server keeps running

Status: fixed. Rank 4. Found by an independent model-run test.

**Class** broken promise.

**Trigger** Plain use. A client holds an exclusive lock. Another device runs `import`.

**Got** After one 503, a `PUT` without the token gets 204. The holder's next `PUT` also gets 204, and replaces that version with no conflict copy. Neither client learns that the lock has ended.

**Expected** 423 until the lock ends or the server stops.

**Cause** `serve_webdav` (webdav/mod.rs) runs again after an import and creates a new `MemLs`. Only the listener is kept in `WebDavOptions`.

**Same mistake** None found.

**Repeats** 3 of 3. The control passes.

**Fix** `WebDavOptions` holds the lock table, as it holds the listener. See [the design](../webdav-commits.md).

**Cost.** [The design](../webdav-commits.md#costs-and-what-remains) lists the costs.

**Test** `server_follows_an_import_and_ends_writes_with_a_revocation` in `tests/end_to_end/webdav.rs`.
