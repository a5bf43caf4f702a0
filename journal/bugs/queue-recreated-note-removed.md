# A note that was created again offline disappeared

Status: fixed. Rank 1. Promises: S8.

**Found by** an independent model-run test of the clients.

**Symptom.** After write, remove and create, the removal was applied last.

**Cause.** The order came from the edit that a document had opened, and a new document always sorted first.

**Fix.** Each edit is numbered when it is queued, after all queued edits of its path. The number is in the file name.

**Failed attempts.** Rejected: ordering by the clock, which can be set back.

**Cost.** A new format of queue files. Those of d96856e are still read, and sort first.

**Test.** `queue::note_that_is_created_again_follows_its_removal`.
