# A WebDAV lock never expires, so one crashed client blocks the file until the server restarts

Status: fixed. Rank 3. Found by an independent model-run test.

**Class** Stall.

**Trigger** An ordinary fault: an editor or a davfs2 mount locks a file, and is killed before `UNLOCK`.

**Got** The server grants `Second-2`. 20 s after the expiry, `PUT`, `LOCK` and a `DELETE` of the parent answer 423. After `bucketlog rm` of the file, a `PUT` to its name still answers 423.

**Expected** The lock ends with its timeout.

**Cause** `serve_webdav` in `crates/bucketlog/src/commands/files/webdav/mod.rs` uses `MemLs` of dav-server 0.12, which stores `timeout_at` and never reads it.

**Same mistake** The opposite case: a `PUT` whose `If` header has an unknown lock token answers 201 instead of 412. So a client does not learn that a restart or an import has dropped its lock.

**Repeats** 3 of 3. The control passes.

Similar public reports: owncloud/ocis 7561, photoprism/photoprism 5736.

**Fix** `LockTable` replaces `MemLs` and ends each lock at its deadline. A lock without a requested timeout gets 10 minutes. See [the design](../webdav-commits.md).

**Cost.** [The design](../webdav-commits.md#costs-and-what-remains) lists the costs.

**Test** `lock_binds_running_uploads_and_ends_with_its_token` in `tests/end_to_end/webdav.rs`.
