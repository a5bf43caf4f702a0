# A revoked key decrypted the retry of an interrupted `append`

Status: fixed. Rank 2. Promises: A5. A remaining trigger of [refused-append-uses-revoked-key](refused-append-uses-revoked-key.md).

**Found by** reading the code.

**Symptom.** An `append` is killed or times out before any primary saves it. After `revoke`, an `append` of the same bytes is saved under the old key.

**Cause.** The profile recorded who can decrypt a write only once that write was refused.

**Fix.** It records that when it encrypts the write. The retry reports a saved entry, and otherwise exits 1 once, as after a refusal. This deletes the second
update of the file.

**Cost.** A retry needs a fresh head before it submits, and in a bucket with grants it reads the headers since the first attempt. A primary that holds the
first entry can still save it, so the repetition that the error advises can add a second copy. A write that release 0.3 stored without a refusal has no
list of members, and is sent as before.

**Test.** `interrupted_write_is_not_submitted_after_a_revocation` failed without the fix.
