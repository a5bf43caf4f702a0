# In a ledger outage, one full disk stopped writes to buckets of other providers

Status: fixed. Rank 3. Found by an independent model-run test.

**Symptom.** The ledger was down, and provider 0's disk was full. After 10 s of writes to its buckets, the other providers refused every append. Killing a provider together with the ledger stalled healthy buckets for 13 s.
Stalled appends also kept their connection's budget.

**Cause.** A connected peer counted toward the quorum although it could not vote. Each idle bucket's first entry was proposed, and stayed in the shard's queue with its requests.

**Fix.** Stalled buckets have [their own budget](../stalled-buckets.md), and give up their requests.

**Cost.** [The design](../stalled-buckets.md#limits) lists the costs.

**Test.** `rounds_that_one_peer_ignores_in_a_ledger_outage_block_no_other_bucket`, `full_disk_in_a_ledger_outage_blocks_no_other_bucket` and `peer_that_fails_with_the_ledger_blocks_no_other_bucket`.
