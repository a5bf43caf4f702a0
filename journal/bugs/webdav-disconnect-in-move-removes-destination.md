# A client that disconnects during a WebDAV `MOVE` leaves the destination removed

Status: fixed. Rank 2. Found by an independent model-run test.

**Class** partial operation.

**Trigger** Plain use: a client closes its connection within 20 ms of sending a `MOVE` onto an existing file.

**Got** 13 of 20 destinations were missing in one run. Their history stays.

**Expected** The destination has the old or the new contents.

**Cause** `handle_copymove` of `dav-server` deletes and then renames within the request's future, which is dropped at a disconnect. `handle_request` (commands/files/webdav/mod.rs) does not detach it.

**Same mistake** `COPY`. A concurrent `GET` gets 404 between the two steps.

**Repeats** 3 of 3. The control passes.

**Fix** One record removes the destination and writes its replacement, and a disconnect no longer cancels the request. See [the design](../webdav-commits.md).

**Cost.** [The design](../webdav-commits.md#costs-and-what-remains) lists the costs.

**Test** `copy_and_move_replace_their_destination_in_one_record` in `tests/end_to_end/webdav.rs`.
