# Names that differ only in case were skipped silently

Status: fixed. Rank 2. Promises: F12, F7.

**Found by** an independent model-run test of the file commands.

**Symptom.** `sync` exited 0 without them.

**Cause.** An occupied name counted as a concurrent change.

**Fix.** The path fails if its directory lists no such name.

**Cost.** None known.

**Test.** `download_whose_name_differs_only_in_case_fails`, which fails without the fix.
