# `rm` left a pack that a concurrent rename had named

Status: fixed. Rank 2. Promises: F19, F20.

**Found by** an independent model-run test of the file commands.

**Symptom.** It exited 0 with the contents stored.

**Cause.** The collection rewrote packs once.

**Fix.** It repeats while an older pack needs a rewrite, and fails after five attempts.

**Cost.** None known.

**Test.** `pack_is_deleted_although_another_device_renames_one_of_its_files`, which fails without the fix.
