# Old primaries resumed a bucket whose lost epoch had saved writes

Status: fixed, except for the two cases below. Rank 1.

**Found by** an independent model-run test of [the fix for the stall](lost-sealed-migration-stalls-bucket.md), which had caused the first variant.

**Symptom.** Two old primaries miss an activation, the new ones save a write and stop, and `ledger resume --accept-data-loss` gives up the activation. The old primaries then saved another entry at the same sequence number.

| The ledger had also lost | Cause |
|---|---|
| The request, and an earlier cancelled one | It took any two old primaries' signatures of a later epoch for their consent to resume. Those of a repair's continuing primaries look the same, because a first checkpoint does not name its primaries. |
| Only the request | Those signatures activated a resumption with the same number. The ledger recognized only the reuse of the number after the active epoch. |
| Nothing else | The seal timed out after 3 s as usual, and the resumption had a new number. |

**Fix.** The ledger inferred a loss from epoch numbers, and now records whether it has opened a migration since its latest accepted loss. If it has not, a seal opens an `UnconfirmedResumption`, which no signature activates.
Two old primaries end it with a `Resume` step in their own transactions, which nobody can replay for another purpose. A sealed migration that was open at the loss waits for its destinations for 24 hours.
No repair opens in the first 15 s after a loss, in which the primaries post their seals.

**Still open.** The fork remains possible if no provider restores the activation within those 24 hours. It also does if a repair or the owner opens another migration before any old primary has posted the seal, which takes
old primaries that return later than the ledger. Closing that needs first checkpoints that name their primaries and migration, and the old primaries' consent to every activation. Neither was built, because they change the format of every proof and the normal path of a migration.

**Cost.** One step and one table in version 5 of the rules. A bucket whose migration was open at a loss and then fails after its seal takes no writes for up to 24 hours, in place of 3 s.

**Test.** `bucket_that_was_sealed_before_a_loss_resumes_only_with_the_consent_of_two_primaries` and the two tests after it. `migration_that_opens_before_a_lost_seal_is_posted_is_not_activated` is an expected failure.
