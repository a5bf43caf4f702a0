# In a nearly full bucket, a rename was stored as a removal

Status: fixed. Rank 2. Promises: F15, F12.

**Found by** an independent model-run test of the clients.

**Symptom.** `put` of a renamed directory exited 1 after it had removed all 250 files. Other devices then deleted them.

**Cause.** When the quota refused a record, `commit_edit` repeated its removals alone. That frees nothing, because it
keeps the history.

**Fix.** The second record is gone.

**Failed attempts.** None.

**Cost.** In a full bucket, removals fail with the writes of their pass. `rm` still works.

**Test.** `commits::rename_that_the_quota_refuses_removes_nothing`.
