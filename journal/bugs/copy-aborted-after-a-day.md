# A bucket that takes over a day to copy could never move

Status: fixed. Rank 3. Promises: M12, B11, B17.

**Found by** a model's reading of the copy's timeouts. It was not run on real processes.

**Symptom.** Every migration and repair of 300 GB over less than 28 Mbit/s is aborted after 24 hours.

**Cause.** `get_timeout_ms` had a maximum that did not depend on the size.

**Fix.** From version 3 of the rules, the maximum is at least the proven size at 64 kbit/s. A repair's first attempt still has at most 24 hours.

**Failed attempts.** None.

**Cost.** An owner's migration of a large bucket to a destination that stalls stays open longer, unless it is cancelled or a repair is due.

**Test.** `copy_of_a_large_bucket_may_take_over_a_day`.
