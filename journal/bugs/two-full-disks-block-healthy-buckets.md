# Two full disks stopped all writes at the other providers, with the ledger running

Status: fixed. Rank 3. Found by an independent model-run test.

**Symptom.** Providers 0 and 1 were below `min_free_bytes`. After 300 MiB of writes to buckets that had both, the other three refused every append, also to buckets of their own.

**Cause.** A full disk still votes for delete entries, and any vote cleared its mark as silent. So each bucket's first blob was proposed, and stayed in the shard's queue.

**Fix.** Stalled buckets have [their own budget](../stalled-buckets.md), and peers [announce a full disk](../full-disks.md). The report's script passes with the first alone.

**Cost.** [The design](../stalled-buckets.md#limits) lists the costs.

**Test.** `rounds_that_two_peers_ignore_block_no_other_bucket` and `two_full_disks_block_no_other_bucket`.
