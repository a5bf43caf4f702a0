# A discarded edit was saved

Status: fixed. Rank 2. Promises: S8.

**Found by** an independent model-run test of the clients.

**Symptom.** A flush that waited for the network sent an edit after `discard_queued_edits` had returned.

**Cause.** The flush used the edits that it had loaded before the wait.

**Fix.** It checks each edit's file before sending it, and reloads the path's edits if that is gone.

**Failed attempts.** None.

**Cost.** None. An edit whose sending has begun may still be saved.

**Test.** `queue::edit_that_is_discarded_during_a_flush_is_not_sent`.
