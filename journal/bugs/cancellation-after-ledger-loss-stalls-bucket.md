# Cancelling a migration that was open at a ledger loss stalled the bucket

Status: fixed, except for the races below. Rank 3. Found by an independent model-run test. It is a regression of [the fix for three forks](resumption-after-ledger-loss-forks-bucket.md), which stays because those are worse.

**Symptom.** A migration is open at an accepted loss, and is sealed later. The owner cancels it before the activation. The bucket took no writes although all providers ran.
A destination that declined or was full had the same effect, as had the revocation of the manager.

**Cause.** The ledger could not tell that seal from one before the loss. The resumption therefore needed the reports of the target's primaries, and the abort had made everybody forget the target.

**Fix.** A provider posts its seals before it confirms its restoration, and `is_frozen_by_loss` guards every abort but a deletion or a restoration.

| State of the ledger | Result of an abort |
|---|---|
| All three old primaries confirmed before any seal was posted. | No activation is lost, so the migration ends like any other. |
| A seal was posted before that. | It is refused or ignored, and the destinations finish the migration, which the lost records may have activated already. |
| It has no seal, and fewer than two confirmations. | It is refused or ignored. The ledger's next check aborts the migration of a revoked manager once two have confirmed. |
| It has no seal, and two confirmations. | It takes effect, because a repair must be able to follow. |

**Still open.** In the last row, a seal round that is already running leaves the bucket sealed. So does a seal that follows an abort, if the loss comes before the ledger has that seal. The wait has no timeout, so the owner must salvage the bucket.

**Failed attempts.** Both were rejected on paper. Trusting two confirmations for the resumption forks if one of them is wrong, and a stall is better. Primaries that keep an aborted target do not help, because the abort precedes the seal in both races.

**Cost.** A revoked manager's migration finishes if it is sealed in the second or third row, and a full destination then takes the bucket.

**Tests.** `bucket_resumes_if_its_migration_is_cancelled_after_a_loss_and_before_the_seal_is_posted` and `migration_that_may_be_sealed_since_before_a_loss_is_not_aborted` failed without the fix, and each covers all kinds of abort.
`bucket_resumes_if_its_migration_is_cancelled_during_the_seal_round_and_a_primary_is_down_since_a_loss` is an expected failure.
