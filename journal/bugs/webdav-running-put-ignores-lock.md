# A running WebDAV `PUT` replaces a file that another client has locked and saved meanwhile

Status: fixed. Rank 4. Found by an independent model-run test.

**Class** broken promise.

**Trigger** Plain use. Client A starts a slow upload. Client B takes an exclusive lock on the file, gets 200, and saves it with the token. A's upload ends.

**Got** A gets 204 without the token, and its contents replace the locked file. B's version becomes a conflict copy while B holds the lock.

**Expected** B's `LOCK` or A's `PUT` gets 423.

**Cause** The library tests locks only before it reads the body. `Upload::flush` (webdav/contents.rs) commits without another test, and a running upload holds no lock.

**Same mistake** By reading: `COPY` of a tree, and `MOVE` across a shared folder, which also take long after their test.

**Repeats** 3 of 3. The control passes.

**Fix** A `PUT` repeats its checks at the body's end, and a `LOCK` of an overlapping tree waits from then until the commit has ended. `MOVE`, `COPY` and `DELETE` exclude such a `LOCK` throughout. See [the design](../webdav-commits.md).

**Cost.** [The design](../webdav-commits.md#costs-and-what-remains) lists the costs.

**Test** `lock_binds_running_uploads_and_ends_with_its_token` in `tests/end_to_end/webdav.rs`.
