# A device on a deleted bucket that d96856e replaced does not follow to the current one

Status: open. Rank 3. Promises: X10, U1. No fault. A remaining trigger of `devices-stranded-by-deleted-old-bucket`.

**Found by** an independent model-run test of upgrades.

**Symptom.** Under d96856e the owner imports (0 -> 1), deletes 0, and imports again (1 -> 2). After the upgrade it runs `switch` and deletes
bucket 1, whose log still named its successor. An idle device on bucket 1 then exits 1: "its providers have deleted it; restore an archive
with `bucketlog import`, or start again", although bucket 2 is intact. A device on an import that d96856e undid is stranded in the same way.
`init --recover` selects the right bucket.

**Cause.** `record_lineage` in `bucketlog-client/src/replacement.rs` records only the buckets on the path from 0, which is 0 -> 2, and
`delete-bucket` does not record the successor of the log that it destroys. `may_be_unrecorded_import` in `successor.rs` then excludes bucket
2 for its generation, or bucket 0 as no import.

**Fix.** None has been attempted yet.

**Failed attempts.** None.

**Cost.** None.

**Test.** [An expected failure](../../tests/known-bugs/3-import/device-stranded-by-earlier-import.py).
