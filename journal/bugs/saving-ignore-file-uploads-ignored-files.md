# A `sync` that scans while `.bucketlogignore` is being saved uploads the ignored files

Status: fixed. Rank 2. Promises: F11.

**Found by** an independent model-run test of the clients.

**Symptom.** A program saves `.bucketlogignore` in place with the same rules. A `sync` that scans between the truncation
and the write uploads the ignored `secret.key` with no warning. The script saves every 10 ms to hit that, and needed 2,
5 and 12 runs of `sync`. With `--watch`, each ordinary save has a small chance.

**Cause.** `load_ignore_file` (vault `files/local/ignore.rs`) reads the empty file. Nothing compares the rules that the
scan used with the file as it is hashed, or as it is at the commit.

**Fix.** An ignore file is loaded only once it has not changed for 0.5 s. One that is missing although it has a base
must still be missing 0.5 s later, since some editors rename it during a save. Otherwise its directory fails. A save
that pauses for longer cannot be told from two saves.

**Failed attempts.** None.

**Cost.** A pass waits 0.5 s after such a change, and up to 1.5 s per file that keeps changing.

**Test.** `ignore::tests::rules_are_loaded_no_earlier_than_the_end_of_a_save` and
`displacement::ignore_file_that_is_absent_only_during_the_scan_lets_nothing_through`.
