# `account renew` pays for a bucket that an import has replaced

Status: fixed. Rank 3. Promises: C4.

**Found by** a review of the fixes of `import`.

**Symptom.** After a user's import, the company renews both the old and the new bucket until the user deletes the old one.

**Cause.** The list of buckets to renew ignored the successors on the ledger.

**Fix.** That list omits a replaced bucket, unless the current one is deleted. The command says how many it skipped, and `account
fund` still pays for one.

**Failed attempts.** None.

**Cost.** A replaced bucket now expires, so `switch` can undo an import only until the old bucket is pruned.

**Test.** `replaced_bucket_is_renewed_in_bulk_only_if_the_current_one_is_deleted`.
