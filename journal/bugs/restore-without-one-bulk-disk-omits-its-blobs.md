# `restore-journal` without one bulk disk never copies some of that disk's blobs

Status: fixed.

**Found by** an independent model-run test.

**Symptom.** `damaged_ranges` was 0 while over 1,200 blobs were missing.

**Cause.** The record of their move was lost with the disk's footers, while a later footer listed their range as moved.

**Fix.** The whole journal is checked. See [durable checks](../durable-checks.md).

**Cost.** [The design](../durable-checks.md#costs) lists the costs.

**Test.** `recoveries::restore_without_one_bulk_disk_copies_all_of_its_blobs`, and the simulation in that file.
