# The ledger's work for a repair grew with the square of its buckets

Status: fixed. Rank 4.

**Found by** a profile of `scenario repair`.

**Symptom.** After about 2,000 repairs, a tenth of the ledger's CPU time was in scans that returned at most a few rows.

**Cause.** Each supply report and each query of a provider's audit status scanned its awaited answers from history index 0. The tree keeps a tombstone for each resolved one until a compaction.

**Fix.** Under version 5 of the rules, the ledger stores the first awaited index of each peer. [The pace of an evacuation](../repair-pacing.md#the-ledgers-scans-of-tombstones) has the measurements.

**Cost.** A new table, `FirstAwaitedIndexes`, and a write for each primary of the answers that a report resolves.

**Test.** `reports_and_queries_scan_each_resolved_answer_once`.
