# An expired bucket that cannot resume after a seal is never pruned

Status: fixed. Rank 3. Promises: O11.

**Found by** a reading of the migration rules, and reproduced on the state machine.

**Symptom.** A sealed bucket loses two primaries. `provider prune` skips it after its grace period, so the third one's stake stays locked.

**Cause.** `find_closable` required that no migration is open, and the ledger reopens a resumption until it succeeds.

**Fix.** A resumption does not prevent the closure.

**Failed attempts.** None.

**Cost.** Version 3 of the rules.

**Test.** `expired_bucket_is_closed_although_it_cannot_resume_after_a_seal`.
