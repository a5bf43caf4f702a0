# A saved note over 64 KiB did not open offline

An independent model-run test found this. It stayed uncached until another device wrote.

**Cause.** Only the session's own refresh started the caching.

**Fix.** Any growth of the replayed log starts it. See [session-polling.md](../session-polling.md).

**Test.** `queue::prefetcher_caches_a_saved_edit_and_does_not_undo_an_eviction` covers the prefetcher, but not the session's
use of it.
