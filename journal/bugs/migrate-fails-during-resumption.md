# `migrate` exited 1 while the bucket resumed after a failed cutover

Status: fixed. Rank 4. Promises: M7, P1.

**Found by** a review of migration, and then a run with delayed syncs on the destinations and two paused sources.

**Symptom.** The repeated command said that epoch 2 is still open and should be cancelled, which the ledger does not allow.

**Cause.** Only a call that had seen the cutover fail waited for the ledger's resumption.

**Fix.** Every request waits for an open resumption, and ends with `Unavailable` after `migration_timeout`.

**Failed attempts.** None.

**Cost.** One bucket that cannot resume delays its batch of requests by that timeout.

**Test.** `request_during_a_resumption_waits_and_may_be_retried`.
