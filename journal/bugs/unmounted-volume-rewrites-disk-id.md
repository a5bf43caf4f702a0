# A start without the main volume gave an extra disk a new ID

Status: fixed. Rank 1. Promises: O8, O7.

**Found by** an independent model-run test of the store.

**Symptom.** With every disk mounted again, the provider refused to start, and the suggested remedy lost its state.

**Cause.** An extra directory without segments counted as new, even if it had a `disk-id`.

**Fix.** An ID that the data directory neither lists nor created is refused. New IDs start with a hash of the directory's
secret, so a start that was interrupted before it listed the ID can continue.

**Failed attempts.** Keeping the ID and using the disk was rejected, because it would mix two journals.

**Cost.** After the loss of the main disk alone, the operator must empty the extra directories, as the runbook already says.

**Test.** `start_without_the_main_volume_is_refused_and_keeps_the_id_of_an_extra_disk`. Without the fix that start succeeds.
