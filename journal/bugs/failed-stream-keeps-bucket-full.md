# A failed stream filled the quota, and the API could not free it

Status: fixed. Rank 4. An independent model-run test found it.

**Symptom.** `create_file` without `expected_bytes` gets more than the free quota, and fails. The vault then had no file and no room, so notes were no longer saved. Only `bucketlog gc --unfinished` freed the packs.

**Cause.** `write_dated_stream` left its packs on every error.

**Fix.** After a refusal, a failed condition or an error of its source, a stream deletes the packs that it has uploaded, [if the room is needed](aborted-stream-fails-other-upload.md). It keeps those that another running stream of its handle reuses. A dropped `FileWriter` ends its
stream with an error, and no longer aborts it.

**Cost.** The failing call loads the history and downloads the unindexed packs since its start. A repeat then uploads everything again. A dropped writer finishes the packs that are in flight.
The packs stay after an outage, so that a repeat reuses them, and after a kill or with a key that may not delete.

**Tests.** `collection::failed_stream_deletes_its_packs` failed without the fix. `failed_stream_keeps_the_packs_that_its_repeat_reuses` covers the exception.
