# `open_document` returned old text, or none, for a saved note

Status: fixed. Rank 2. Promises: R1, B5.

**Found by** an independent model-run test of the clients.

**Symptom.** It missed an edit that another process had flushed, and one damaged cache file made all notes absent.

**Cause.** Reads never consulted the shared index again, and a failed load left an empty catalog that counted as valid.

**Fix.** Document reads catch up with the index, which never moves backwards and is synced before an edit leaves the
queue. If the cache does not load, they refresh or fail.

**Failed attempts.** None.

**Cost.** One read of the index per call, and two syncs per save.

**Test.** `queue::document_has_the_edit_that_another_process_has_flushed` and
`queue::damaged_cache_file_gives_no_wrong_listing_and_is_repaired`.
