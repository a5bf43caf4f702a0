# `delete-bucket` reported a refund that had not arrived

Status: fixed. Rank 2.

**Found by** `user_without_credits_imports_a_large_archive_and_deletes_the_old_bucket`, which failed in CI, and in 1 of 96 runs as 32 copies on 4 cores.

**Cause.** The refund of the write allowance waits for two primaries' reports. `Client::delete_bucket` waited for it, but `delete_unchanged_bucket`, which the command uses without `--current`, did not.
The first guess was that the reports took longer than the 5 s of that wait. A run with the command's duration printed showed that it had returned after 0.3 s.

**Fix.** Both calls wait. The command then asks the ledger, and says whether the refund is complete.

**Cost.** The command can take up to 5 s longer, and makes one more query.

**Test.** The same test, unchanged, reaches the missing wait only by a race. `deletion_says_that_its_refund_waits_for_the_reports_of_stopped_primaries` covers the message.
