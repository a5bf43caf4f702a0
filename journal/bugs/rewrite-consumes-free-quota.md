# `gc` in a nearly full bucket takes quota, deletes nothing and then fails permanently

Status: fixed. Rank 3. Promises: F19.

**Found by** an independent model-run test of the fixes.

**Symptom.** With 1.9 MB free, `gc --keep 0` exits 1 with `lacks_quota` and leaves 0.9 MB, although the rest of any pack
fits. Repeating it changes nothing.

**Cause.** A rewrite filled its new packs across the old ones, so the one that fitted made no old pack deletable.

**Fix.** `group_whole_packs` splits no old pack, merges packs only up to half of the free quota, and starts with the
smallest.

**Failed attempts.** Repeating the rewrite while it frees room, which it did not here.

**Cost.** Rewritten packs are less full. One request to the ledger per rewrite, which waits up to 3 s in an outage.

**Test.** `collection::collection_needs_room_for_the_rest_of_only_one_pack`.
