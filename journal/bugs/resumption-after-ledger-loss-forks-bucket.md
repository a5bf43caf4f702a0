# Old primaries resumed a bucket whose lost epoch had saved writes

Status: fixed, except for the case below. Rank 1.

**Found by** an independent model-run test of [the fix for the stall](lost-sealed-migration-stalls-bucket.md), which had caused the first variant.

**Symptom.** Two old primaries miss an activation, the new ones save a write and stop, and `ledger resume --accept-data-loss` gives up the activation. The old primaries then saved another entry at the same sequence number.

| The ledger had also lost | Cause |
|---|---|
| The request, and an earlier cancelled one | It took any two old primaries' signatures of a later epoch for their consent to resume. Those of a repair's continuing primaries look the same, because a first checkpoint does not name its primaries. |
| Only the request | Those signatures activated a resumption with the same number. The ledger recognized only the reuse of the number after the active epoch. |
| Nothing else | The seal timed out after 3 s as usual, and the resumption had a new number. |

**Fix.** The ledger inferred a loss from epoch numbers, and now records whether it has opened a migration since its latest accepted loss. If it has not, a seal opens an `UnconfirmedResumption`, which no signature activates.
Two old primaries end it with a `Resume` step in their own transactions, which nobody can replay for another purpose. A sealed migration that was open at the loss waits for its destinations.
No repair opens in the first 15 s after a loss, in which the primaries post their seals.

**Second fix.** Two cases remained, and neither needed a new format.

| Case | Rule |
|---|---|
| The wait ended after 24 hours. | It has no timeout. Two old primaries' consent now also ends the wait for a migration that the lost records have replaced, and may name the epoch of a lost resumption. Both used to depend on the timeout. |
| A repair or the owner opened another migration before any old primary had posted the seal. | A provider posts its seals before `ConfirmRestoration`, and a report of a lost activation posts its seal too. No migration opens until three old primaries have confirmed, or two that are not recovering from a disk loss. Two primaries sign a seal, so one of those has posted it. |

**Failed attempts.** Both were rejected on paper. Three confirmations would keep a bucket with a dead primary from its repair. The consent of the seal's two signers to each activation would let one of them keep a bucket after any loss.

**Still open.** With one signer of the seal down and the third primary unaware of it, the ledger relies on the other signer. That one may lie, or may have stopped between its co-signature and storing the seal. In the second case it delays its
confirmation for up to 15 s, in which the round ends if the third primary runs. The ledger and the honest primary are in the state of an execution without a seal and with one dead primary, in which the repair must open.
By reading, the confirmations also precede the seal of an epoch that is itself restored later, so a migration can open before that seal's next retry.

**Cost.** One step and one table in version 5 of the rules. A bucket that was sealed at a loss takes no writes while a destination of its migration is down or has lost its disk, however long that lasts. Its owner can salvage it, which was run once. Reads meanwhile end at the seal, and a plain `export` calls that complete.
The same holds for a seal after the loss, if the migration was open then and an old primary has not returned. No bucket is repaired until two of its primaries have confirmed, which takes at least 10 ms for each of their moved buckets, and which a provider of release 0.4 never does.

**Tests.** `bucket_that_was_sealed_before_a_loss_resumes_only_with_the_consent_of_two_primaries` covers the first fix. These failed without the second: `wait_for_a_lost_activation_has_no_timeout`, `migration_that_opens_before_a_lost_seal_is_posted_is_not_activated`,
`repair_after_a_loss_needs_the_confirmations_of_two_primaries_that_have_their_disks`, `report_of_one_former_primary_keeps_other_migrations_from_opening` and `sealed_bucket_resumes_if_a_lost_migration_has_followed_one_that_the_ledger_knows`.
`lost_seal_that_two_confirming_primaries_omit_activates_no_other_migration` is an expected failure.
