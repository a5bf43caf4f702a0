# A WebDAV `PUT` returns the ETag of another device's contents, which the client then overwrites unseen

Status: fixed. Rank 2. Found by an independent model-run test.

**Class** wrong answer, lost update; the history keeps the version.

**Trigger** Plain use. Two devices `PUT` one path at about the same time, while any other request runs on the first server.

**Got** The first client's response has the ETag of the second device's contents. Its next `PUT` with that `If-Match` gets 204, and replaces those contents, which it has never seen, with no conflict copy.

**Expected** The response has the ETag of the uploaded contents, so the next `PUT` gets 412.

**Cause** `finish_change` (webdav/file_system.rs) drops the `WriteReport` and clears the lookups. The library then reads the ETag from the shared catalog, which other requests have advanced.

**Same mistake** `Last-Modified` of that response.

**Repeats** 3 of 3, within 7 attempts. The control passes.

**Fix** The `ETag` comes from the write's report. `Last-Modified` is omitted if the catalog already has a later version. See [the design](../webdav-commits.md).

**Cost.** [The design](../webdav-commits.md#costs-and-what-remains) lists the costs.

**Test** `tests/known-bugs/fixed/webdav-put-returns-etag-of-other-version.py`.
