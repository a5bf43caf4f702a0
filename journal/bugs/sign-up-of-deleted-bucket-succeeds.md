# A sign-up for a deleted bucket was reported as created

**Found by** an independent model-run test.

**Symptom.** `create-buckets` exited 0, and the user's `init` then failed.

**Cause.** Neither the ledger's idempotent creation nor the client's check of repeats looked at the deletion.

**Fix.** Both reject it, the ledger from version 5 of its rules on. A rejection names the owner's bucket also if a device has signed the request.

**Cost.** It changes the ledger's rules, from version 5, and adds no request.

**Test.** `repeated_creation_of_a_deleted_bucket_is_rejected`.
