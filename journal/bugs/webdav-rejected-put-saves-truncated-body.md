# A WebDAV `PUT` that gets 400 replaces the file with a part of its body

Status: fixed. Rank 4. Found by an independent model-run test.

**Class** false failure, truncated file.

**Trigger** Bad input. A chunked `PUT` announces 5 bytes in `X-Expected-Entity-Length`, sends chunks of 5 and 3 bytes, and never ends its body.

**Got** Status 400, and the file now has the first 5 bytes.

**Expected** "An incomplete body changes nothing."

**Cause** The library leaves its loop at the first excess chunk without passing it on, flushes, and only then reports the length. `Upload::flush` (webdav/contents.rs) sees exactly the announced count, and commits.

**Same mistake** None found. A short body is handled correctly.

**Repeats** 3 of 3. The control passes.

**Fix** The server reads the body itself, and ends the upload with an error at the first excess byte. See [the design](../webdav-commits.md).

**Cost.** [The design](../webdav-commits.md#costs-and-what-remains) lists the costs.

**Test** `refused_request_changes_no_file` in `tests/end_to_end/webdav.rs`.
