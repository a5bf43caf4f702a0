# An oversized queued edit consumed the remaining quota

Status: fixed. Rank 3. Promises: S9.

**Found by** an independent model-run test of the offline queue and cache.

**Symptom.** A queued attachment that exceeded the quota failed but left its packs. Other paths' edits then failed for
lack of quota.

**Cause.** `upload_contents` uploaded packs without asking for the free space.

**Fix.** As in `put`, a file of several chunks is not begun if its missing chunks do not fit after compression.

**Failed attempts.** None.

**Cost.** One request to the ledger per such file, of at most 3 s. During a ledger outage the upload starts without the
check.

**Test.** `queue::edit_that_exceeds_the_free_space_uploads_nothing`.
