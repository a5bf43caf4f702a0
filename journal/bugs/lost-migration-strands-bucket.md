# After an accepted ledger loss, the ledger lists a moved bucket's former primaries

Status: fixed. Rank 3. Promises: L4, W5, M10.

**Found by** an independent model-run test of the feed's resumption.

**Symptom.** `ledger resume --accept-data-loss` gives up a finished migration or repair. A new device cannot read the bucket, and it cannot move. If the
sets overlap, appends and fresh reads can stop too. The new primaries keep their copies.

**Cause.** Nothing tells the ledger of an epoch that it has lost.

**Fix.** A provider stores the ledger's signed proofs of each moved bucket's last four activations. When its feed shows a loss, it compares
their epochs with the ledger's, and submits the missing ones. The ledger trusts its own signature: if the proof's seal ends the active epoch, it
aborts any other migration and repeats the activation, whatever the providers offer by then. The third primary confirms its copy again.

**Failed attempts.** Rejected: the seal and the first checkpoint alone show no authority, so any two providers could take over a sealed bucket.
At first `continuity` still failed, because a device looked for the activation at its index in the lost history.

**Cost.** One operation and one command in version 3 of the rules, and up to 7 more ledger reads for each stored lookup. Nothing is restored
if no provider had stored the proof, if the bucket's creation was lost too, or if the resumed ledger first activates another epoch. A restored epoch
has no cause, and keeps the old prices if a new primary's offer has become invalid or too expensive.

**Test.** `providers_restore_a_migration_that_an_accepted_loss_gave_up`, `restoration_replaces_whatever_the_ledger_has_opened_since`,
`restoration_applies_only_to_the_epoch_that_it_sealed` and `restoration_needs_an_activation_that_the_ledger_signed`.
