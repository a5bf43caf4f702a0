# A resumed import does not list the keys that lost access

Status: fixed. Rank 4. Promises: X9, X8.

**Found by** an independent model-run test of export and import.

**Symptom.** An import is interrupted while it waits for an old bucket without a majority, and is repeated. It exits 0 with empty
`ungranted_keys`, although guests have no access.

**Cause.** `finish_import` fills `ungranted_keys` only in the attempt that appends the final policy.

**Fix.** The attempt that commits the import lists the keys.

**Test.** `resumed_import_names_the_keys_that_it_does_not_grant`, which fails if a resumed copy skips the grants.
