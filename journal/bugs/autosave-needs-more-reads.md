# An autosave in a browser needs 27 reads of IndexedDB, where it needed 12

Status: open. Rank 4. It is a cost of [the fix of the edit queue](../edit-identity.md), which is kept.

**Found by** `check_autosave_transaction_count`, whose limit was 19 transactions. It counted 33: 6 writes and 27 reads.

**Cause.** By reading, each listing and each flush now also reads the queue of format 4, the editor's stored state and the stored moves. The writes are unchanged. The effect on the time of an autosave was not measured.

**Not tried.** Converting the edits of format 4 once would remove the first of those reads. Concurrent reads could share one transaction.

**Test.** The same check, with [a looser limit](../test-changes/edits.md#the-transactions-of-an-autosave).
