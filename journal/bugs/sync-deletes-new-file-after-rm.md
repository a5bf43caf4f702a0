# `sync` deleted added files that equal a discarded version

Status: fixed. Rank 1. Promises: F4, F6.

**Found by** an independent model-run test of the file commands.

**Symptom.** The only copies were removed.

**Cause.** A base inferred from the history counted as observed.

**Fix.** Inferred bases are marked, and outside a copy no removal applies to them. The file stays and is listed in
`skipped`.

**Cost.** It takes a `put` to store such a file.

**Test.** `added_file_that_equals_a_deleted_version_stays_in_place`, which fails without the fix.
