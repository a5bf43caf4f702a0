# A disk that was mounted during `sync` lost its bases

Status: fixed. Rank 1. Promises: F4.

**Found by** an independent model-run test of the file commands.

**Symptom.** Edits were reverted and deletions not stored.

**Cause.** The directory counted as new from a check before the first request.

**Fix.** The check follows the request, reports errors, and resets only an empty directory.

**Cost.** None known.

**Test.** `directory_that_appears_during_the_first_request_keeps_its_bases`, which fails without the fix.
