# Cancelling a migration that was open at a ledger loss stalls the bucket

Status: fixed if the ledger has the seal, and open otherwise. Rank 3. Found by an independent model-run test. It is a regression of [the fix for three forks](resumption-after-ledger-loss-forks-bucket.md), which stays because those are worse.

**Symptom.** A migration is open at an accepted loss, and is sealed later. The owner cancels it before the activation. The bucket takes no writes although all providers run. That was observed for 45 s, and by reading lasts 24 hours.

**Cause.** The resumption then needs the consent of two old primaries, and that needs the reports of the target's. The abort has made all of them forget the target.

**Fix.** The ledger refuses to cancel a sealed migration that was open at the loss, so the destinations finish it.

**Still open.** A cancellation that arrives before the seal is posted has the same effect. By reading, so have a destination that declines or is full, and `cancel_managed_migration`. The primaries would have to keep an aborted target until the resumption, which was not attempted.

**Cost.** Such a migration cannot be cancelled for 24 hours, in version 5 of the rules.

**Tests.** `sealed_migration_that_was_open_at_a_loss_cannot_be_cancelled` failed without the fix. `bucket_resumes_if_its_migration_is_cancelled_after_a_loss_and_before_the_seal_is_posted` is an expected failure.
