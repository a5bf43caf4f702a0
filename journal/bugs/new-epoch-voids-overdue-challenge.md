# A new epoch voids an overdue challenge

Status: fixed. Rank 2. Promises: E13.

**Found by** a review of the fix for late answers.

**Symptom.** A provider leaves a challenge unanswered. Any migration of the bucket that keeps it as a primary ends the challenge,
and with it the eviction and the slash.

**Cause.** An answer had to be of the challenged epoch, which a continuing primary no longer has. So `is_overdue_challenge_void`
ended the challenge.

**Fix.** The challenge stays open. With `SettleOverdue`, the provider proves the same positions against a checkpoint of a later
epoch, whose primaries the ledger checks.

**Failed attempts.** None.

**Cost.** A provider of d96856e cannot send that operation. If one of its challenges is overdue across a migration, it is evicted
until it is upgraded, which must happen within `unbonding_period_ms`.

**Test.** `new_epoch_does_not_void_an_overdue_challenge`, and
`continuing_primary_answers_an_overdue_challenge_of_an_earlier_epoch` on real processes.
