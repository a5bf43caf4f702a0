# A refused start on an old copy made the provider refuse its intact volume

Status: fixed. Rank 3. Promise: O8.

**Found by** an independent model-run test of the fix for [refused-old-directory-erases-extra-disk](refused-old-directory-erases-extra-disk.md), which caused it.

**Symptom.** The first start after an upgrade was on an old copy, which the ledger's record refused. Each later start on the volume exited 1.

**Cause.** The refused start was counted outside the data directory, and the volume had no count yet.

**Fix.** If the ledger's record refuses the disk in the run that wrote the first count, the provider resets the counts to 0.
If that run ends before the ledger answers, the counts stay: see [uncounted-old-directory](uncounted-old-directory.md).

**Failed attempts.** None. Counting only after the ledger's check was rejected: a run during a ledger outage would be uncounted.

**Test.** `provider_changes_its_disk_only_with_consent`.

The start counts have since been [replaced](../disk-confirmation.md).
