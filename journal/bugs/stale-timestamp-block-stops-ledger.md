# After a power loss, a stale block makes a ledger disk look like a copy

Status: open. Rank 3. Found by an independent model-run test of [the timestamp file's contents](checksum-restore-in-place-loses-records.md), which caused it. That fix stays, because it prevents a loss.

**Symptom.** On ext4 with `data=writeback,nodelalloc`, a single ledger node waited for `--accept-data-loss` after 10 of about 950 power losses. Nothing was lost. Other mount options, XFS, btrfs and overlayfs showed none in 288 crashes.

**Cause.** `raft/log/timestamp` is not synced. With those options, a new file can show a reused block, which holds an earlier valid timestamp.

**Not attempted.** An `fdatasync` before the rename should fix it. That adds four syncs a second to the disk of the Raft log, whose cost is not measured.

**Test.** `log_is_original_with_a_stale_block_in_its_timestamp`, an expected failure that writes such a block.
