# An owner got an honest provider avoided with a policy's list of devices

Status: fixed. Rank 1.

**Found by** an independent model-run test. Three buckets gave three `withheld_entry` verdicts against one honest provider.

**Cause.** A primary takes a policy whose list has a later version than the ledger's for a revocation, and drops the entries of the devices that it omits. The ledger still listed the device, so it rejected that policy as an answer to the dispute.

**Fix.** An answer now states the version of a list that omits the writer. From version 5 of its rules, the ledger records the version that has enrolled each device, and dismisses the dispute if the list is at least that recent. An earlier list legitimately lacks the device, and is no defense. A device that was enrolled under 0.4 counts as enrolled from version 0.

Comparing the list with the ledger's current version would not do, because the owner can raise that afterwards. Ignoring a list that is ahead of the feed would make a round's validity depend on each primary's lag.

The same mistake was possible with a high version that does list the device: a later revocation on the ledger then dropped its entries, and no checkpoint showed that. A revocation now counts as logged only if the policy's list omits the key.

**Cost.** A dispute's finding has a new variant, and the ledger stores one more row for each device, from version 5 of its rules.

**Test.** `list_of_devices_cancels_the_receipt_of_a_device_that_it_omits_after_its_enrollment` in `bucketlog-ledger/tests/disputes/receipts.rs`.
