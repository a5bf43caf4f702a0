# A copied successor stopped an import on another network

Status: fixed. Rank 4. Promises: X7, B11.

**Found by** an independent model-run test of imports.

**Symptom.** The import of a bucket that had once been replaced exited 4, and its retry paid for a second bucket.

**Cause.** A policy without grants was copied with its successor, and bucket 0 has the same ID on every network.

**Fix.** Every policy is copied inactive, without its successor.

**Failed attempts.** None.

**Cost.** None.

**Test.** `bucket_that_was_once_replaced_is_imported_on_another_network`, which fails if policies are copied unchanged.
