# A provider exited for good if an accepted loss removed its incarnation

Status: fixed. Rank 3. Promises: L4, O1.

**Found by** an independent model-run test of the ledger nodes, which saw it once beside [the skipped
records](feed-skips-records-after-accepted-loss.md).

**Symptom.** A provider replaced its disk during the period that `ledger resume --accept-data-loss` gave up. It then exited at
every start with "the ledger does not know incarnation 2".

**Cause.** `check_registration` had no way to continue with a ledger that is behind the disk.

**Fix.** The provider repeats the missing registrations. It does not declare them again, so a returning earlier disk counts as
rolled back.

**Failed attempts.** None.

**Cost.** A provider whose first registration was lost still exited, until [a later fix](lost-registration-erases-moved-bucket.md).

**Test.** `a_provider_whose_registration_was_lost_serves_after_the_loss_is_accepted`. Without the fix the provider never registers
again.
