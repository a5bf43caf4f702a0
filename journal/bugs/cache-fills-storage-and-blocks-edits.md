# The cache filled the storage and blocked edits

An independent model-run test found this. Every edit failed with a full storage.

**Cause.** Prefetching had no limit, and nothing was evicted on that error.

**Fix.** A full store causes an eviction, and the edit is repeated. See [session-polling.md](../session-polling.md).

**Cost.** A full store loses half of its cached contents, which then do not open offline until they are downloaded again. That was not measured.

**Test.** `queue::prefetcher_caches_a_saved_edit_and_does_not_undo_an_eviction` covers the eviction, but not a full store.
