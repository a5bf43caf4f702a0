# A `PUT` with `If-Match` succeeds after another write

Status: fixed. Rank 2. Found by a load test of the WebDAV fixes.

**Symptom** Four clients of two servers incremented one file, and 513 successes gave 499 increments.

**Cause** The fifth record of a conditional commit had no condition.

**Fix** A request with a precondition gets 503 with `Retry-After` instead. [WebDAV commits](../webdav-commits.md) has the costs.

**Test** `strict_commit_changes_nothing_while_another_device_precedes_each_record` and `writes_of_the_same_device_do_not_fail_a_strict_commit` in `tests/files/shares/conditions.rs`.
