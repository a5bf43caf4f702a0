# After an import, `sync` ignores the state of 678d78e

Status: fixed. Rank 2. Promises: F4, U1.

**Found by** an independent model-run test of the operator's tools.

**Symptom.** An import precedes a directory's first `sync` after the upgrade. That `sync` exits 0, restores a deleted file and reverts an edit.

**Cause.** That release keeps a sync state with its bucket's files, and only the current bucket's were searched.

**Fix.** A directory without a state takes its latest one from any bucket, if the log has every version that it names, with equal hashes.

**Failed attempts.** None.

**Cost.** After a rollback, or if all of those files' versions are discarded, the directory still counts as a copy. The state of `put` has no hashes and is
not taken over, so by reading the first `put` makes conflict copies of replaced versions.

**Test.** `state_migration::import_before_the_first_pass_after_version_1_causes_no_conflict`, on a fixture of that release.
