# A lagging primary with a full disk answered a fresh read up to one retry interval late

Status: fixed. Rank 4.

**Found by** `fresh_read_finishes_with_two_full_disks_and_an_unanswered_proposal`, which had passed by the timing of its read. A change in the number of packets shifted that.

**Symptom.** The read needed the ledger's statement, because the primary did not answer within the vote timeout.

**Cause.** A catch-up attempt asks its peers for the decided round once. On a full disk it used up that request without sending it if no read waited yet.

**Fix.** The first read of an attempt asks for the checkpoint.

**Test.** That test, unchanged.
