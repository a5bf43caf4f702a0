# Tests of migrations after an accepted ledger loss

These changed with [the second fix of the resumption's forks](../bugs/resumption-after-ledger-loss-forks-bucket.md).

| Test | Change | Reason |
|---|---|---|
| `primary_that_does_not_know_the_lost_target_gives_no_consent_to_a_resumption` | The uninformed primary must have no successor. A second case keeps the old assertion, for a primary that knows an earlier change of the plan. | No feed has the unconfirmed resumption. |
| `sealed_migration_awaits_its_destinations_only_if_it_was_open_at_a_loss`, `repair_opens_only_once_the_primaries_have_had_time_to_post_their_seals_after_a_loss` | Primaries confirm their restoration before a migration opens. The assertions are the same. | No migration opens without that. |
| `bucket_resumes_if_its_migration_is_cancelled_after_a_loss_and_before_the_seal_is_posted` | It was an expected failure. All primaries now confirm first, and it covers five kinds of abort. | Without confirmations the cancellation is refused. Another expected failure has the case with two. |
| `migration_that_opens_before_a_lost_seal_is_posted_is_not_activated` | It was an expected failure. It now requires the request's rejection, and covers a repair and a change of the plan too. | The rejection is the fix. |
