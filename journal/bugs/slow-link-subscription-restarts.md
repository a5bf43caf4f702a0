# A subscription's check aborts a slow push

Status: fixed. Rank 4. Promises: S4.

**Found by** an independent model-run test of the SDK.

**Symptom.** At 72 kbit/s, pushing a 700 KB entry outlasts the 60 s check interval. The stream ends with `Unavailable`, or the
entry takes twice as long.

**Cause.** By reading, the check in `advance_subscription` discovers the entry in transit, and `start_wait` sets a timeout of
about 1 s, less than one TLS record takes.

**Fix.** A push counts as a download from its first chunk on, with time for one TLS record at the minimum rate. A check
therefore neither restarts its timeout nor replaces its source.

**Failed attempts.** None.

**Cost.** A source that stalls inside a push is left up to 2 s later.

**Test.** `push_that_outlasts_the_check_interval_is_not_restarted` in `crates/bucketlog-client/tests/sdk/slow_links.rs`, on
virtual time.
