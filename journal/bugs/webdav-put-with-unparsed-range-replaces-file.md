# A WebDAV `PUT` with `Content-Range: bytes */10` empties the file

Status: fixed. Rank 2. Found by an independent model-run test.

**Class** false success.

**Trigger** Unsupported input: a `PUT` with that header and no body, which resumable upload protocols use to ask for the stored length.

**Got** 204, and the file has 0 bytes. Its history stays.

**Expected** An error, as for `bytes 0-2/10`.

**Cause** `handle_put` of `dav-server` treats a header without a range as absent, and `run_request` (commands/files/webdav/mod.rs) does not refuse it.

**Same mistake** `webdav-lowercase-overwrite-replaces-destination`.

**Repeats** 3 of 3. The control passes.

**Fix** A `PUT` with any `Content-Range` gets 501.

**Cost.** That request is now refused.

**Test** `encoded_paths_and_unusual_headers_have_their_standard_meaning` in `tests/end_to_end/webdav.rs`.
