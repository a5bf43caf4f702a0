# `import --allow-missing` silently dropped a blob whose sector failed during the copy

Status: fixed. Rank 1. Promises: X7.

**Found by** an independent model-run test of the clients.

**Symptom.** The import exits 0 with empty `omitted_ranges`, and replaces a healthy bucket with one that lacks the blob.

**Cause.** The comparison with the bucket, the list of omissions and the copy each read the archive, and each decided anew which entries
were lost.

**Fix.** The first read determines the lost entries. Later reads treat exactly those as lost, and any other damage fails the import with
exit 3.

**Failed attempts.** None.

**Cost.** An import reads the whole archive before it can refuse.

**Test.** `blob_that_becomes_unreadable_during_the_copy_fails_the_import` failed without the fix. The finder's script passes with the fault
at each read.
