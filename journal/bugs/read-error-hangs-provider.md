# A read error at the end of a checked range hung the provider

Status: fixed. Rank 3. It was never released.

**Found by** [the final promise check](../final-promise-check.md), in a run in which 30% of a disk's reads returned `EIO` for 12 s. The provider neither exited nor answered, and its peers carried on. Nothing was lost. It recurred in each of three runs that gave all six providers those errors.

**Cause.** `record_check` stored an empty damaged range if a read failed exactly at the range's end. `request_checks` then looped on that range with the lock held.

**Fix.** An empty range is not stored. The check that follows covers the unreadable bytes.

**Cost.** None.

**Test.** `read_error_at_the_end_of_a_checked_range_requests_the_next_check` never ended without the fix.
