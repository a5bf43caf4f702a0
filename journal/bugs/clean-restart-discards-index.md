# A clean restart discards an index with 256 runs in one level

Status: fixed. Rank 3. Promises: O4.

**Found by** a model-run measurement of the store with simulated low free space.

**Symptom.** The index's merges do not fit on the disk for a long time. After a clean shutdown, the next start discards the index and rebuilds it offline. No entry is lost.

**Cause.** A merge that did not fit was skipped silently, and flushes continued. `lsm-tree` 3.1.14 writes a level's run count as one byte. In the test below, the
twelfth byte of each manifest held the count, each run added 37 bytes, and the start after 261 runs rebuilt the index.

**Fix.** The index has [its own tables](../index-tables.md), whose manifest has no such limit. A tier with twice its number of runs merges its smallest adjacent pair.
Above three times that number, the provider refuses new entries until a merge fits. Deletions continue while only a later tier is affected, since they free the space. The metrics `index_runs` and
`deferred_index_merges` show the state.

**Test.** `clean_restart_keeps_an_index_of_over_255_runs`, which fails on 0.3, and `tier_that_does_not_fit_waits_and_then_stops_new_entries`.
