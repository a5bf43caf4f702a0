# An `append` that was repeated after an import was stored twice

Status: fixed. Rank 2. Promises: P3.

**Found by** an independent model-run test of the clients.

**Symptom.** The bytes of a write that had been killed were at two sequence numbers.

**Cause.** An import replaces write IDs, and the profile's unconfirmed write did not name its bucket.

**Fix.** It stores its bucket and the log size before it. In another bucket, `append` searches the later headers for its
blob hash, and encrypts anew if there is none.

**Failed attempts.** Rejected: unconfirmed writes per bucket, which would duplicate the imported ones.

**Cost.** A new format of unconfirmed writes. For an earlier one in an imported bucket, the search starts at entry 0.

**Test.** `append_retries::retry_after_an_import_is_stored_exactly_once`.
