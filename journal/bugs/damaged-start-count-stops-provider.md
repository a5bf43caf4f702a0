# A damaged start count stops a provider with an intact journal

Status: fixed. Rank 3. Promises: O3, O4.

**Found by** an independent model-run test of the fix for [refused-old-directory-erases-extra-disk](refused-old-directory-erases-extra-disk.md), which caused it.

**Symptom.** After a flipped bit turns a start count into another number, the provider can exit 1 and ask for `accept-disk`. No data is lost.

**Cause.** The files have no checksum.

**Fix.** The start counts are deleted, and the disk is [confirmed](../disk-confirmation.md) by other nodes. Remaining files are ignored.

**Test.** `start_counts_of_release_0_3_have_no_effect`.
