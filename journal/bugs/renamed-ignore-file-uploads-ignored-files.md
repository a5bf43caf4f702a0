# A save of an ignore file without a base makes `sync` upload the ignored files

Status: fixed. Rank 2. **Promises.** F11. The fix of saving-ignore-file-uploads-ignored-files is incomplete.

**Found by** an independent model-run test of the file fixes.

**Symptom.** An editor renames `.bucketlogignore` and writes it again 0.3 s later. A `sync` in between uploads `.env` and exits 0, if the
ignore file matches its own rules (`.*`) or is in a directory above DIR. The latter also showed once when that directory is synchronized
too. A stored ignore file inside DIR is protected.

**Cause.** `check_missing_ignore_files` (vault `files/tree/rules.rs`) looks only at bases below `mapping.remote`. A self-ignored file has no
base, and `IgnoreRules::load_ancestors` takes a missing file for none.

**Fix.** The profile lists the local paths of all ignore files that any scan has loaded. One that a later scan misses must still be missing
0.5 s later, like one with a base. A file that the profile has never seen cannot be told from one that is created after the scan.

**Failed attempts.** Rejected: waiting whenever a directory without an ignore file has just changed, which delays nearly every `put` by 0.5
s.

**Cost.** One small state file, which each `put` and `sync` reads.

**Test.** `displacement::ignore_file_without_a_base_that_is_absent_only_during_the_scan_lets_nothing_through`.
