# A save of an ignore file without a base makes `sync` upload the ignored files

Status: open. Rank 2. **Promises.** F11. The fix of saving-ignore-file-uploads-ignored-files is incomplete.

**Found by** an independent model-run test of the file fixes.

**Symptom.** An editor renames `.bucketlogignore` and writes it again 0.3 s later. A `sync` in between uploads `.env` and exits 0, if the
ignore file matches its own rules (`.*`) or is in a directory above DIR. The latter also showed once when that directory is synchronized
too. A stored ignore file inside DIR is protected.

**Cause.** `check_missing_ignore_files` (vault `files/tree/rules.rs`) looks only at bases below `mapping.remote`. A self-ignored file has no
base, and `IgnoreRules::load_ancestors` takes a missing file for none.

**Fix.** None has been attempted yet.

**Failed attempts.** None.

**Cost.** None.

**Test.** [An expected failure](../../tests/known-bugs/2-files/renamed-ignore-file-uploads-ignored-files.py).
