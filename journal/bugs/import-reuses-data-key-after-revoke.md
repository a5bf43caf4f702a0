# After an import, `append` used a key that a revoked guest holds

Status: fixed. Rank 1. Promises: A5.

**Found by** an independent model-run test of the clients.

**Symptom.** The guest decrypted a new entry from an archive.

**Cause.** A policy version equal to the number of policy entries was taken as proof that nobody was revoked. An import
can produce that equality.

**Fix.** That inference is deleted. See [known-same-data-key-on-two-networks](known-same-data-key-on-two-networks.md).

**Failed attempts.** Rejected: skipping more versions in an import, which keeps the inference.

**Cost.** No further cost.

**Test.** `keys::data_key_decrypts_nothing_in_a_bucket_that_never_granted_its_holder`.
