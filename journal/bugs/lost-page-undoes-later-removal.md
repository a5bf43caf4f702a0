# After the loss of a page of current files, a later removal has no effect

Status: fixed. Rank 2. Promises: F4.

**Found by** an independent model-run test of the fixes.

**Symptom.** A file is removed after a compaction. After an import without that page, `sync` restores its first version.

**Cause.** The fix of [lost-page-removes-local-file](lost-page-removes-local-file.md) makes an old version current, and
the removal names the lost one as its base.

**Fix.** In a recovered catalog, a base between the current version and the compaction stands for the current version.

**Failed attempts.** None.

**Cost.** By reading, a removed parent directory whose row is lost can remain, empty.

**Test.** `losses::changes_of_a_lost_version_apply_to_the_version_that_replaces_it`.
