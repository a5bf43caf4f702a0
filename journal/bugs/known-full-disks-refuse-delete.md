# Two full primaries refuse `rm`

Status: fixed. Rank 3. Promises: F19, D6, W9.

**Found by** an independent model-run test of the providers.

**Symptom.** After uploads fill the disks of two primaries, `rm` and `revoke` exit 4, and the guest keeps its access.

**Cause.** `has_reserve` applies one threshold to all entry kinds, so blobs leave no reserve for delete and policy entries.

**Fix.** Delete, policy and collapse entries may use the free space down to a quarter of `min_free_bytes`. `rm` and `gc` write blobs first, so they
mark those in their write IDs, and primaries admit them to the same reserve. A marked blob of over 64 KiB stops at three eighths, so that copied packs
leave space for the records and delete entries that free some.

A primary below `min_free_bytes` still does not catch up, so one that has missed a round learns of no deletion in that bucket, and frees no space.
`rm` then failed in its first read, until [full-disks-block-fresh-reads](full-disks-block-fresh-reads.md) was fixed. With both fixes, the script passed 8 of 8 runs
with disks of different sizes. By reading, an ordinary blob that stays queued on both full primaries would still block a deletion; no run showed that.

**Failed attempts.** Admitting all small blobs was rejected before it was built: small writes would exhaust the reserve. So was a peer message that
announces a full disk, which would only make the refusal of `rm` earlier.

**Cost.** A provider sees which blobs precede a deletion. Any writer can set the mark and use up the reserve, as an owner already could with
policy entries. Other writes of the same `Vault` are marked too while a deletion runs. A primary of an earlier release ignores the mark.

**Test.** `disks_that_refuse_blobs_still_save_a_deletion`, and `disks_that_refuse_blobs_still_delete_a_file`, which fails without the mark.
