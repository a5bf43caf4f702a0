# In a ledger outage, one full disk stops writes to buckets of other providers

Status: open. Rank 3. Found by an independent model-run test.

**Class** Stall.

**Trigger** Ordinary faults: the ledger is down, and provider 0's disk is full. Devices write 40 blobs of 256 KiB a second to its buckets.

**Got** After about 10 s, providers 1 to 3 refuse every append with `append_queue`. Writes of 100 bytes to buckets on those three alone time out while that load lasts.

**Expected** Three responsive primaries save without the ledger.

**Cause** `Bucket::has_quorum` (bucketlog-protocol/src/bucket/admission.rs) counts a connected peer that cannot vote. Each idle bucket's first entry passes `exceeds_stalled_share`, since its round has not stalled yet. It is then proposed, and `expire_entries` never removes promised entries. They fill the shard's 64 MiB at every provider that shares buckets with provider 0. The fix of `stalled-buckets-fill-shard-queue` covers only further entries of a stalled bucket.

**Same mistake** Killing a provider together with the ledger stalls healthy buckets for 13 s. Stalled appends also keep a connection's 32 MiB after `Cancel`, which blocks a shared client's other buckets.

**Repeats** 3 of 3, and once with `bucketlog-bench` (124 timeouts with a quorum). The control passes.

**Test** `tests/known-bugs/3-limits/stalled-rounds-block-healthy-buckets.py`, an expected failure.
