# An accepted ledger loss between a seal and its activation stalled the bucket

Status: fixed. Rank 3. Promises: M9, W5.

**Found by** the fix of [lost-open-migration-halts-bucket](lost-open-migration-halts-bucket.md).

**Symptom.** The ledger stops after a seal and before the old primaries see the activation, which is usually under 100 ms. `ledger resume --accept-data-loss` then
gives up the migration's request. No append was saved until the ledger's resumption timed out after 24 hours, once for each lost epoch number.

**Cause.** The resumption reuses the lost epoch number, and a sealed primary ignores it. It must: the lost records may have had an activation that only the new primaries read, and those may have saved writes since.

**Fix.** The ledger no longer knows the destinations, but the old primaries do. A provider whose activation is overdue looks the bucket up. If the ledger resumes with a number that is already used, and the provider's feed is current,
it tells the old primaries that it has never been active in the lost epoch. With that report from all three primaries of the lost target, an old primary consents to resume in an unused epoch.
On two such consents the ledger reopens its resumption with that number. It still chooses between that and a [restoration](lost-migration-strands-bucket.md), so only one of them is activated.

**Wrong guesses.** The first version took two signatures of the unused epoch as the consent, which [could fork](resumption-after-ledger-loss-forks-bucket.md). A shorter timeout forks if the destinations are down for longer. Two reports do not suffice, because one may be a lie, and the liar and the third can co-sign. A destination that retired with its report would ignore a later restoration.

**Cost.** One link message, and one lookup for each retry of an activation that is over 4 s late. The bucket still waits while a destination is down or has lost its disk, now also after a lost repair.

**Test.** `sealed_bucket_resumes_in_an_unused_epoch_after_the_ledger_has_lost_its_migration` and the two tests after it, which fail without the fix. [The script of the report](../../tests/known-bugs/fixed/lost-sealed-migration-stalls-bucket.py) covers real processes. It now repeats `ledger resume` until the nodes have started.
