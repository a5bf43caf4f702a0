# A stolen device could lock the phrase out with a successor that does not exist

Status: fixed before a release. Rank 1.

**Found by** a review of each policy field that a device may write.

**Symptom.** After a policy entry that named an unused bucket index as the successor, each command of the owner followed it and failed.

**Cause.** The client trusted a logged successor, because only the phrase could write one before.

**Fix.** A successor that the ledger does not know is only a candidate. `switch` to the fenced bucket clears it.

**Test.** `devices::phrase_reopens_a_bucket_whose_policy_a_stolen_device_has_broken`.
