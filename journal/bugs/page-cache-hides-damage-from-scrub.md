# The page cache hid damage from the scrub

Status: fixed. Rank 3. Promises: O3.

**Found by** a review of the store, confirmed by the test below.

**Symptom.** A store that fits into memory was scrubbed from the page cache, so a bad sector stayed unnoticed until the next
reboot.

**Cause.** The check of a segment and the reads of small entries are buffered, and each pass kept their pages cached.

**Fix.** The check of a segment first evicts its pages.

**Failed attempts.** None.

**Cost.** Each pass reads the journal from the disk. A pass can reach an entry before it reaches the entry's segment, and
the next pass then finds the damage.

**Test.** `scrub_finds_a_bad_sector_that_the_page_cache_hides`. It simulates the cache by replacing `pread64` and
`posix_fadvise`.
