# Client connections within their limit make a provider exit with `EMFILE`

Status: open. Rank 3. Found by an independent model-run test.

**Class** Crash.

**Trigger** Plain use with documented settings: a hard limit of 1,024 open files, 192 workers, and over 220 connected devices. `threads` defaults to all cores, and a saturated provider starts that many workers; the script sets `min_threads`.

**Got** The provider holds about 800 descriptors before any client connects, and still admits 256 connections and 64 handshakes. Journal reads fail, and it exits with "storage I/O failed: Too many open files".

**Expected** It refuses further devices with `connections`, or refuses the configuration at its start.

**Cause** `Admission::with_descriptor_limit` (bucketlog-rpc/src/native/admission/mod.rs) reserves a constant 704. The new workers take four descriptors per thread: two polls, a waker and `schedstat`.

**Same mistake** By reading, the reserve also ignores the number of peers (a link and two fetch connections each), 256 tunnels with two sockets each, and the store's three caches of 512 files. With 60 providers and a large store, these exceed 704 at any `threads`.

**Repeats** 3 of 3. The control passes.

**Test** `tests/known-bugs/3-limits/client-connections-exhaust-descriptors.py`, an expected failure.
