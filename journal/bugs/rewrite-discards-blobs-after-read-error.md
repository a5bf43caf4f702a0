# A transient `EIO` during the rewrite of a repaired segment discards intact blobs

Status: fixed.

**Found by** an independent model-run test.

**Symptom.** The new file lacked 1.3 of 3 MB of live blobs, and an audit slashed the provider.

**Cause.** Compaction could give up any unreadable bytes up to the end of the last check, although that check had read them.

**Fix.** A check records exactly the ranges at which it has failed, and compaction gives up only those. At any other it stops and requests a check. See [durable checks](../durable-checks.md).

**Cost.** [The design](../durable-checks.md#costs) lists the costs.

**Test.** `recoveries::rewrite_of_a_repaired_segment_keeps_the_blobs_whose_reads_fail_meanwhile`.
