# After a `gc` of 678d78e and a later import, an idle device uploads a conflict copy

Status: fixed. Rank 4. Promises: F4, U1.

**Found by** an independent model-run test of the operator's tools.

**Symptom.** On 678d78e, a device edits a file and runs `gc --keep 0`. After the upgrade and an import, an idle device's first `sync` uploads its old
version as a conflict copy. Nothing is lost.

**Cause.** That release keeps a sync state with its bucket's files, so `find_version_1_file` misses it after an import. The directory then counts as a
backup with the last copy of a discarded version. Moving that state to the new bucket's directory removed the symptom.

**Fix.** That of [import-drops-first-release-sync-state](import-drops-first-release-sync-state.md).

**Test.** `state_migration::idle_device_uploads_no_version_that_release_0_1_has_collected`, on a fixture of that release.
