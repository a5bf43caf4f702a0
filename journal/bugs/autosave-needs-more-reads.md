# An autosave in a browser needed 27 read transactions of IndexedDB, where it had needed 12

`check_autosave_transaction_count` found it. Its limit was 19 transactions, and it counted 33.

**Cause.** Since [the fix of the edit queue](../edit-identity.md), each listing and each flush also reads the queue of format 4, the editor's stored state and the stored moves. Each read was a transaction.

**Fix.** A read continues the store's last read-only transaction while that is active, which includes the reads that directly follow one of its results. No later write can complete before that transaction ends, so no result is outdated.
A transaction takes at most 16 reads. Without that limit, a polling reader blocked a writer forever in the conformance check.
The median of 21 autosaves fell from 33 transactions to 13.

The number of requests is unchanged. Caching the three values in the process was not built, because other tabs change them without a notification. The time of an autosave was not measured.

**Cost.** A write to the browser's store can wait for a transaction of up to 16 reads. That was not measured.

**Test.** The same check, with its limit of 19 again.
