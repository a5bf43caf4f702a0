# A migration back to a former primary hung if its release was pruned

Status: fixed. Rank 3. Promises: M7, O1.

**Found by** an independent model-run test of the providers.

**Symptom.** A provider restarted from a backup on which it was still a primary. The bucket moved back to it, and it never copied.

**Cause.** Its pruned feed had only the new `Opened` record. It took that for a migration out of its own epoch.

**Fix.** Any record that names a later activated epoch ends the provider's active role. Here it then joins.

**Failed attempts.** None.

**Cost.** None.

**Test.** `primary_that_missed_the_end_of_its_epoch_joins_a_later_one`. Without the fix the provider stays active.
