# One unreadable record hid the rest of its bucket from the scrub

Status: fixed. Rank 3. Promises: O3.

**Found by** a review of the store, confirmed by the test below.

**Symptom.** With a bad sector in a bucket's latest checkpoint or in a pack, every pass skipped the whole bucket or all of
it from that pack on. Damaged entries there were never repaired.

**Cause.** `scrub_entries` handled `EIO` for a whole bucket.

**Fix.** It is handled for each record. The size of the log comes from the index.

**Failed attempts.** None.

**Cost.** An unreadable pack costs two failed reads for each of its entries.

**Test.** `scrub_checks_the_entries_of_a_bucket_whose_latest_checkpoint_is_unreadable` and
`scrub_checks_the_entries_on_both_sides_of_an_unreadable_pack`.
