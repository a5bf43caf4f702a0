# A vault on a deleted or lost bucket never got `BucketReplaced`

Status: fixed. Rank 3. Promises: S10, S8, X10.

**Found by** an independent model-run test of imports.

**Symptom.** `refresh` and `flush_queue` stayed unavailable, so queued edits were never saved.

**Cause.** The vault asked the ledger only after a successful head.

**Fix.** `Bucket::fetch_head_and_successor` also asks it after a refusal or a timeout.

**Failed attempts.** None.

**Cost.** One ledger query per failed head.

**Test.** `phrase_and_devices_find_the_current_bucket_after_the_others_are_deleted`. It was not run without the fix; the
reproduction script shows the symptom on d96856e.
