# A bad block together with a long disk stall slashes an honest provider

Status: fixed. Rank 1. Promises: E8.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** A challenge samples a damaged blob while the disk stalls for longer than `repair_delay_ms`. The provider can never
answer, and loses stake.

**Cause.** The overdue challenge outlasts the bucket's repair. A former primary may neither declare a loss nor fetch from the new
primaries, and an answer needs every position. Also, a primary whose peers were down declared the same blob each minute, and the
17th declaration slashed it.

**Fix.** After the challenged epoch, `SettleOverdue` declares the damaged blobs and proves all other positions. Its losses count
against the same allowance as other damage, so a provider that has dropped blobs is still slashed. Each loss counts once while a
challenge of its bucket is overdue. Letting the former primary fetch the blob was rejected: the owner may have deleted it by then.

**Failed attempts.** None.

**Cost.** One new ledger operation and one table.

**Test.** `former_primary_ends_an_overdue_challenge_of_a_damaged_blob` on real processes,
`former_primary_is_slashed_only_for_more_losses_than_bad_blocks_explain` and `damaged_blob_that_no_peer_supplies_counts_once`.
