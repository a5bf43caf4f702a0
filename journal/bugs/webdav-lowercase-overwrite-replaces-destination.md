# `Overwrite: f` replaces the destination of a WebDAV `MOVE` or `COPY`

Status: fixed. Rank 4. Found by an independent model-run test.

**Class** unrequested replacement.

**Trigger** Unusual input: the header's value is in lower case.

**Got** 204, and the destination is replaced. Its history stays.

**Expected** 412 or 400.

**Cause** `Overwrite::decode` of `dav-server` rejects the value, which then counts as absent. `run_request` (commands/files/webdav/mod.rs) does not check it.

**Same mistake** Any other invalid value.

**Repeats** 3 of 3. The control passes.

**Fix** The value is accepted in either case, and any other gets 400.

**Cost.** None.

**Test** `encoded_paths_and_unusual_headers_have_their_standard_meaning` in `tests/end_to_end/webdav.rs`.
