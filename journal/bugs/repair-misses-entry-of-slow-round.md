# A repair missed an entry of a slow round

Status: fixed. Rank 2.

**Found by** an independent model-run test, as a lead. It was reproduced on simulated disks, and not with real processes.

**Symptom.** A journal segment was lost. The store reported its repair as complete, but lacked a saved blob, which only a read or the scrub would have found.

**Cause.** Only the update that lists an entry shows that it is missing, and a check looked for updates within 16 MiB. A round that waits while other buckets upload exceeds that. At 200 MB/s, 80 ms are enough.

**Fix.** Each update that exceeds the distance records it, for a span of positions and rounded up to a power of two. Checks and rewrites use that bound. At most 64 spans are kept, by merging the nearest.
The spans are derived state: each flush stores them, and a replay adds the rest.

One bound for the whole journal was rejected by argument, because one stalled round would lengthen every later repair. Writing a distant entry again would double the writes under load.

**A wrong guess.** The first test passed without the fix. A check extends to the end of a footer, and one footer covered all of its few records.

**Cost.** A distant update decodes up to 1.5 KB under the store's global lock, which was not measured. Updates that an earlier release has flushed have no span until the index is rebuilt, so only the scrub covers them.

**Test.** `repair_finds_an_entry_whose_update_follows_it_by_any_distance`, which failed without the fix, and `bound_covers_every_listing_with_a_limited_number_of_spans`.
