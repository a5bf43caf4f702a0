# A queued edit was saved in another person's bucket

Status: fixed. Rank 1. Promises: S8.

**Found by** an independent model-run test of the clients.

**Symptom.** Two vaults shared a `state_directory`, and a flush of one saved the other's private note.

**Cause.** There was one queue per directory, and an edit named neither owner nor network.

**Fix.** Each owner and network has its own queue. Edits of d96856e are taken over unless the directory has another
owner's cache. In that case they stay, and `flush_queue` reports them.

**Failed attempts.** Rejected: a queue per bucket, which an import would strand.

**Cost.** After an import to another network, queued edits stay with the old network.

**Test.** `queue::edit_is_not_saved_in_a_bucket_of_another_owner_or_network`.
