# A renewal between `create-buckets` and `import` makes the import need the user's credits

Status: open. Rank 4. Found by an independent model-run test.

**Symptom:** The daemon renews the old bucket, but not yet the new one. `import` exits 1 for a lack of credits; under load, after the vault but before a folder. By reading, it takes a daemon `--term` below twice the initial term, so not the defaults.

**Cause:** `ImportPlan::build_purchase` (bucketlog-client/src/archive/import.rs) makes the owner buy at least a month if the new bucket's term is shorter than the old one's, even if another account pays for both.

**Repeats:** 3 of 3. Also in 0.4. The control passes.

**Test** `tests/known-bugs/4-market/renewal-after-import-request-needs-user-credits.py`, an expected failure.
