# A lost deletion is submitted only once, even if the ledger ignores it

Status: fixed. Rank 1. Promises: E8, L4.

**Found by** an independent model-run test of [the fix for lost deletions](restored-deleted-bucket-slashes-providers.md).

**Symptom.** An accepted loss also gives up a new primary's registration. The migration is restored later, the deletion is not, and honest providers
are slashed.

**Cause.** The ledger ignored both proofs until that provider had registered. `restore_closure` did not check their effect.

**Fix.** It fails while the bucket is open, so the restoration is repeated.

**Failed attempts.** None.

**Cost.** If the owner has created the bucket again, a former primary repeats its ignored submission every 10 minutes, with a warning.

**Test.** `provider_repeats_a_lost_deletion_that_the_ledger_has_ignored`.
