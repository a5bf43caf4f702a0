# Concurrent switches left no writable bucket

Status: fixed. Rank 3. Promises: X10.

**Found by** an independent model-run test of imports.

**Symptom.** Both exited 0, and the two buckets named each other.

**Cause.** Each switch changed several policies in no common order.

**Fix.** The [commit point](recover-selects-abandoned-import.md) accepts one of them, and the other exits 4. `switch
--bucket-index` also repairs an existing cycle.

**Failed attempts.** None.

**Cost.** That of the [commit point](recover-selects-abandoned-import.md).

**Test.** `concurrent_switches_leave_one_writable_bucket` and `only_the_latest_of_concurrent_replacements_commits`. It
was not run without the fix; the reproduction script shows the symptom on d96856e.
