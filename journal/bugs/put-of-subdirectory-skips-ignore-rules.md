# A transfer of a subdirectory skipped the rules above it

Status: fixed. Rank 1. Promises: F11.

**Found by** an independent model-run test of the file commands.

**Symptom.** Ignored files were uploaded.

**Cause.** Rules were loaded only at and below the target.

**Fix.** Those of its ancestors are loaded too.

**Cost.** Naming an ignored path of a synchronized directory is an error.

**Test.** `rules_of_an_enclosing_directory_apply`, which fails without the fix.
