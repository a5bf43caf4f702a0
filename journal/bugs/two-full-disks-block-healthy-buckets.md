# Two full disks stop all writes at the other providers, with the ledger running

Status: open. Rank 3. Found by an independent model-run test.

**Class** Stall that outlasts its load.

**Trigger** Ordinary faults: providers 0 and 1 are below `min_free_bytes`. Devices write 300 MiB to buckets that have both, while other buckets of provider 0 get delete entries.

**Got** Providers 2 to 4 refuse every append with `append_queue`, also 17 s after those writes have ended. All writes to buckets on these three alone time out.

**Expected** The writes to buckets without a quorum are refused, and the others are saved.

**Cause** `check_admission` (bucketlog-protocol/src/bucket/admission.rs) answers `NoQuorum` only while both peers are marked silent. A full disk still votes for delete entries, and `Peer::record_support` (peers.rs) clears the mark at any vote in any bucket. So each bucket's first blob is admitted and proposed. `expire_entries` never removes promised entries, and they fill the shard's 64 MiB until a full provider has space.

**Same mistake** `stalled-rounds-block-healthy-buckets` fills the same queue in a ledger outage. By reading, small blobs also get early receipts here, and two providers that lag or recover in some buckets have the same effect.

**Repeats** 3 of 3. The control, without deletions, passes.

**Test** `tests/known-bugs/3-limits/two-full-disks-block-healthy-buckets.py`, an expected failure.
