# An import restored a key that was revoked near its end

Status: fixed. Rank 1. Promises: X9, A2, A5.

**Found by** an independent model-run test of imports.

**Symptom.** `revoke` and a concurrent `import` exited 0, and the key read later files.

**Cause.** The import read the grants before it closed the old bucket, and a revocation succeeded in a replaced bucket.

**Fix.** The grants are those that the fence of the [commit point](recover-selects-abandoned-import.md) replaces, by
policy version. A policy change waits for a fence, and fails with `BucketReplaced` after the commit; the command then
repeats it in the successor.

**Failed attempts.** None.

**Cost.** That of the [commit point](recover-selects-abandoned-import.md).

**Test.** `seeded_replacements_keep_one_current_bucket_with_every_write_revocation_and_term` kills and pauses
replacements while devices write and revoke.
`replaced_bucket_serves_only_its_owner_and_refuses_deletions_and_revocations` covers the late revocation. It was not run
without the fix; the reproduction script shows the symptom on d96856e.
