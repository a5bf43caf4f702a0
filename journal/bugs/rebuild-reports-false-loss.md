# The restart after a rebuild reported lost state on an intact disk

Status: fixed. Rank 1. Promises: O4, W5.

**Found by** an independent model-run test of the store.

**Symptom.** All three primaries reported damaged records after an index rebuild and one more restart, and their buckets
halted.

**Cause.** A reference to a deleted log's removed pack was a provisional gap until replay reached the deletion. A flush in
between stored the gap, but not the table that would withdraw it.

**Fix.** The first pass of replay already knows the deletion, so no provisional gap exists. An index that lists an unreported
gap, as an earlier release may have left it, is rebuilt before any loss is reported.

**Failed attempts.** Storing the table in the snapshot was rejected: it changes the format, and does not help existing
indexes.

**Cost.** One more rebuild for such an index.

**Test.** `restart_after_a_rebuild_reports_no_loss_for_the_pack_of_a_deleted_log`, which reports a loss without the fix.
