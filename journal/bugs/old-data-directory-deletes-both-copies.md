# A start on an old data directory deletes both copies of the blobs of a spilled segment

Status: fixed.

**Found by** an independent model-run test.

**Symptom.** The provider deleted the old copy's intact segment, and then the bulk segments with the same blobs.

**Cause.** The spilled file looked like the result of an interrupted compaction, but relied on records that the old journal lacks. No check followed.

**Fix.** Files of the data directory that cover a spilled file are kept in its place. A spilled file that continues the data directory's last segment is quarantined. Lost state rebuilds the index if segments are spilled, and foreign bulk segments stay until the whole journal is checked. See [durable checks](../durable-checks.md).

**Cost.** [The design](../durable-checks.md#costs) lists the costs.

**Test.** `recoveries::old_data_directory_keeps_its_segments_in_place_of_spilled_ones` and `recoveries::rollback_rebuilds_an_index_whose_spilled_segments_were_compacted_since`.
