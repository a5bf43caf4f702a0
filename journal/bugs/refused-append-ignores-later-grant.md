# A key that was granted after a refused `append`, and then revoked, decrypted its retry

Status: fixed. Rank 2. Promises: A5. A remaining trigger of [refused-append-uses-revoked-key](refused-append-uses-revoked-key.md).

**Found by** an independent model-run test of that fix.

**Symptom.** After a refusal, `grant`, `revoke` and `fund`, the retry is saved under a key that the guest holds.

**Cause.** A grant shares the earlier keys too, but the retry checked only the members at the refusal.

**Fix.** It also checks the members of every later policy entry.

**Failed attempts.** None.

**Cost.** The retry of a refused write reads the headers of all entries since.

**Test.** `refused_write_is_not_submitted_again_after_a_later_grant_is_revoked` failed without the fix. The finder's script passes.
