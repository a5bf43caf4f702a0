# A member's upload exits 1 because another of its devices is revoked

Status: fixed. Rank 4.

**Found by** a load run with revocations.

**Symptom.** `put -` into an accepted folder failed with "the key is not authorized", although the next one succeeded.

**Cause.** A revocation changes the key that the member's devices share. The namespace then repeats an operation with the new key, but it cannot repeat a stream.

**Fix.** After such a refusal it checks the access again. The upload then exits 4, or names the reason why the access has ended.

**Test.** `upload_is_retryable_after_another_device_is_revoked_and_not_after_unshare`.
