# A queued removal was dropped and reported as saved

Status: fixed. Rank 1. Promises: S8.

**Found by** an independent model-run test of the clients.

**Symptom.** `flush_queue` emptied the queue and the file stayed, if the editor's previous edit had just been saved by
another flush.

**Cause.** The base came from a catalog that lacked that edit, and an outdated or missing base counted as success.

**Fix.** An outdated removal is repeated with the new catalog. Without a base, a record first cancels the editor's
earlier edits, which also shows whether one was saved.

**Failed attempts.** Rejected: a refresh before the removal, which misses an edit that is still in flight.

**Cost.** Up to two small records for a removal that has no effect.

**Test.** `queue::removal_applies_to_an_edit_that_its_process_has_not_seen_saved`.
