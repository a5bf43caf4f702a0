# Two errors about the recovery phrase named the wrong cause

Status: fixed. Rank 4. Found by an independent model-run test.

**Symptom.** A recovery key without `--password-file` gave "the recovery phrase has 53 words". `--archive` on another user's profile ignored stdin, and blamed "this recovery phrase".

**Fix.** The phrase's parser recognizes the prefix of a recovery key. The second message says that a profile with a key ignores stdin.

**Cost.** `PhraseError` has another variant.

**Test.** `recovery_key_is_reported_as_one`, which needs that variant to compile. The end-to-end test of a damaged archive expects the second message.
