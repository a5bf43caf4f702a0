# After an accepted ledger loss of a deletion, its primaries cannot finish an exit

Status: fixed. Rank 3. Promises: O11, L4.

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `provider unstake` is rejected with "the provider still holds buckets".

**Cause.** The primaries had deleted the log, so the ledger kept opening repairs that nobody could seal.

**Fix.** The primaries [restore the closure](restored-deleted-bucket-slashes-providers.md).

**Failed attempts.** None.

**Cost.** That of the linked fix.

**Test.** `providers_restore_a_deletion_that_an_accepted_loss_gave_up`.
