# A revoked key decrypted an `append` whose bytes had been refused before the revocation

Status: fixed. Rank 2. Promises: A5. A regression of [refused-append-is-saved-twice](refused-append-is-saved-twice.md).

**Found by** an independent model-run test of the fixes of the ledger's rules.

**Symptom.** A full bucket refuses an `append`. After `revoke` and `fund`, an `append` of the same bytes is saved under the old key.

**Cause.** The profile keeps a refused write, and the next command submitted its ciphertext whatever the policy was.

**Fix.** A refusal stores the keys that can decrypt the write. If one has lost that access, the retry searches the log. If the write is
absent, it exits 1 once and forgets the write.

**Failed attempts.** Rejected in design: doing so after any policy entry, which includes grants and fences; and encrypting again without
notice, although a primary that was down may still save the first entry.

**Cost.** The retry of a refused write in a shared bucket reads the policy first.

**Test.** `refused_write_is_not_submitted_again_after_a_revocation` failed without the fix. The finder's script passes once it repeats
the command that exits 1.
