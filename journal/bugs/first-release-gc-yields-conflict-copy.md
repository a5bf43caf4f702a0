# After a `gc` of 678d78e and a later import, an idle device uploads a conflict copy

Status: open. Rank 4. Promises: F4, U1.

**Found by** an independent model-run test of the operator's tools.

**Symptom.** On 678d78e, a device edits a file and runs `gc --keep 0`. After the upgrade and an import, an idle device's first `sync` uploads its old
version as a conflict copy. Nothing is lost.

**Cause.** That release keeps a sync state with its bucket's files, so `find_version_1_file` misses it after an import. The directory then counts as a
backup with the last copy of a discarded version. Moving that state to the new bucket's directory removed the symptom.

**Fix.** None. A `sync` between the upgrade and the import avoids it; that was run.

**Failed attempts.** None was built. Rejected by reading: using another bucket's state. It names contents by version number and by a hash that a discarded
version cannot confirm, so after a rollback a wrong base could revert an edit.

**Test.** [An expected failure](../../tests/known-bugs/4-files/first-release-gc-yields-conflict-copy.py).
