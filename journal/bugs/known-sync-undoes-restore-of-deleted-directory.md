# `sync` undoes a `get --version` into a deleted directory

Status: fixed. Rank 2.

**Found by** an independent model-run test.

**Symptom.** `sync` exited 0, replaced the restored version, and removed a restored file.

**Cause.** The new directory counted as a copy, in which restored versions are outdated files.

**Fix.** They are edits if the directory replaces a synchronized one at the same local path, or is inside one. The replaced current version becomes a conflict copy, because the directory never had it. A restore to any other path is still an outdated copy, so that looking at an old tree cannot revert the bucket.

**Cost.** A pass with restored files also reads the profile's list of synchronized directories. That was not measured.

**Test.** `turns::directory_cases::restore_into_a_deleted_directory_is_stored`.
