# A new device's first write could be refused as not authorized

Status: fixed. Rank 4. It was never released.

**Found by** `providers_whose_first_registrations_were_lost_keep_a_bucket_that_moved_to_them`, which failed once in CI. With 64 copies at once, it failed in 22 of 192 runs. In 19 of 19 further failures, a repeat after 8 s succeeded.

**Cause.** An enrollment is meant to wait until the primaries have read it from the ledger. It looked for `Error::Refused`, but a request to one primary reports a refusal as `Unavailable`, so it never waited. That showed only while
the feeds lagged, as they do for a few seconds after an accepted loss.

**Fix.** It matches that error, and waits for up to 10 s while a primary refuses the key. A silent primary still delays it by at most 2 s. The wrong guess was that the wait was too short: lengthening it alone left 19 failures in 128.

**Cost.** An enrollment can take up to 10 s longer while a primary's feed lags.

**Test.** The same test, unchanged, then passed 128 of 128 such runs. It reaches the case only by a race.
