# A saved note over 64 KiB did not open offline

An independent model-run test found this. It stayed uncached until another device wrote.

**Cause.** Only the session's own refresh started the caching.

**Fix.** Any growth of the replayed log starts it. See [session-polling.md](../session-polling.md).

**Cost.** A session searches for files to cache about once a second, beside its exchange of changes. That was not measured.

**Test.** `queue::prefetcher_caches_a_saved_edit_and_does_not_undo_an_eviction` covers the prefetcher, but not the session's
use of it.
