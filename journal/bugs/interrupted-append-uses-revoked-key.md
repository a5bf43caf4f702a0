# A revoked key decrypted the retry of an interrupted `append`

Status: fixed. Rank 2. Promises: A5. A remaining trigger of [refused-append-uses-revoked-key](refused-append-uses-revoked-key.md).

**Found by** reading the code.

**Symptom.** An `append` is killed or times out before any primary saves it. After `revoke`, an `append` of the same bytes is saved under the old key.

**Cause.** The profile recorded who can decrypt a write only once that write was refused.

**Fix.** It records that when it encrypts the write. The retry reports a saved entry, and otherwise exits 1 once, as after a refusal. This deletes the second
update of the file.

**Cost.** A retry needs a fresh head before it submits, and in a bucket with grants it reads the headers since the first attempt. A primary that holds the
first entry can still save it, so the repetition that the error advised [could add a second copy](append-after-revocation-is-saved-twice.md). A withdrawal has since replaced that error.

**Earlier releases.** A write that they stored without a refusal has no list of members, and was still sent again. With the programs of 0.2 and 0.3, the revoked key
decrypted it. The retry now takes the members from the policy that precedes the write's origin, which it searches only if a later one exists. The blob's header shows
whether it is private. Writes of 0.1 and 0.2 have no origin, so any revocation in the log makes their retry exit 1 once.

**Test.** `interrupted_write_is_not_submitted_after_a_revocation` and `write_without_members_is_submitted_again_only_if_no_revoked_key_can_decrypt_it` failed without their fixes.
