# A device on a deleted bucket that d96856e replaced does not follow to the current one

Status: fixed. Rank 3. Promises: X10, U1. No fault. A remaining trigger of `devices-stranded-by-deleted-old-bucket`.

**Found by** an independent model-run test of upgrades.

**Symptom.** Under d96856e the owner imports (0 -> 1), deletes 0, and imports again (1 -> 2). After the upgrade it runs `switch` and deletes
bucket 1, whose log still named its successor. An idle device on bucket 1 then exits 1: "its providers have deleted it; restore an archive
with `bucketlog import`, or start again", although bucket 2 is intact. A device on an import that d96856e undid is stranded in the same way.
`init --recover` selects the right bucket.

**Cause.** `record_lineage` in `bucketlog-client/src/replacement.rs` records only the buckets on the path from 0, which is 0 -> 2, and
`delete-bucket` does not record the successor of the log that it destroys. `may_be_unrecorded_import` in `successor.rs` then excludes bucket
2 for its generation, or bucket 0 as no import.

**Fix.** A deletion first records the successor that the log names. The current bucket also [stays a candidate](sdk-import-is-forgotten.md)
after its first step, for buckets that d96856e has deleted.

**Failed attempts.** None.

**Cost.** A deletion reads the bucket's head, and waits up to 10 s for it. If d96856e both undid an import and deleted its bucket, nothing
links that to bucket 0, and its devices [need `switch`](device-on-undone-import-needs-switch.md).

**Test.** `deleted_bucket_leads_to_the_current_one_after_successors_are_recorded` failed in both cases without the fix. The script that
showed it passes.

**Fixture.** The script needed a released program. `each_stored_lineage_has_the_same_current_bucket_before_and_after_it_is_recorded` replaces it.
