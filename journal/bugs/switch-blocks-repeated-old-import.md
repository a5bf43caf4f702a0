# After a `switch`, d96856e cannot repeat its interrupted import

Status: fixed. Rank 4. Promises: X8.

**Found by** an independent model-run test of imports.

**Symptom.** An import by d96856e is killed, and an upgraded device runs `switch`. Each repetition of the import exits 1 with "the
key is not authorized". Nothing is lost. This release imported the archive with `--roll-back`. This is a regression of `4ce1564f`.

**Cause.** `Replacer::stop_unrecorded_import` gives the partial bucket a successor. A switch creates no bucket, so that one stays
the owner's last, and d96856e resumes in it.

**Fix.** None was attempted, because no time remained for its independent test. `4ce1564f` stays, because it prevents a wrong
answer: racing imports failed 5 of 47 times without it, and 0 of 19 times with it.

**Final fix.** Nodes [refuse d96856e](../release-refusal.md), so none of its imports can run.

**Test.** None remains, because the bug needs a running d96856e program.
