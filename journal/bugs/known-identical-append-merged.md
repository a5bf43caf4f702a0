# A new `append` exited 0 and added nothing

Status: fixed. Rank 1. Promises: W1, P1.

**Found by** an independent model-run test of the clients.

**Symptom.** It was merged with an unconfirmed write of the same bytes from 30 days before, without a message.

**Cause.** A retry is identified by its plaintext alone, and was not reported.

**Fix.** A retry says so, in the text and as `is_retry`. If the earlier write is over a day old and the profile has seen
later entries, the request is ambiguous: `append` exits 1, names the entry and forgets it, so that the next run appends.

**Failed attempts.** Rejected: an expiry, which duplicates a late retry; and a required option for retries, which breaks
P3.

**Cost.** Within a day, equal bytes still count as a retry.

**Test.** `append_retries::append_that_may_be_a_retry_is_never_merged_silently`.
