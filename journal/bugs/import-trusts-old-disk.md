# `import` stranded saved writes if the only reachable primary had an old disk

Status: fixed. Rank 1. Promises: W2, Decision 2. A remaining trigger of [import-ignores-posted-checkpoint](import-ignores-posted-checkpoint.md).

**Found by** an independent model-run test of imports.

**Symptom.** Another device saves entries after the export. Two primaries stop, and the third starts on a backup. `import` exits 0 without
those entries.

**Cause.** `check_unavailable_bucket` took any copy as evidence of the log's end. Only a current primary that has forgotten no vote holds
every round that the ledger has not decided.

**Fix.** Unless all three primaries answer, the import needs an intact one, or `--roll-back`. A primary counts as intact if it serves an
ordinary read, which it refuses until its disk is confirmed and the bucket is recovered.

**Failed attempts.** None. The ledger's recovery periods were rejected as the criterion: they miss a disk that is not accepted yet, and a
former primary.

**Cost.** A restore from only a recovering or former primary needs `--roll-back`. A sole remaining primary that lies still cannot be detected.

**Test.** `only_copy_that_may_have_forgotten_a_write_does_not_show_the_end_of_the_log` failed without the fix. The finder's script passes.
