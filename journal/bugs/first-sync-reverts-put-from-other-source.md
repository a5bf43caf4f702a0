# The first `sync` of a source of `put` reverts a later `put` of one file

Status: fixed. Rank 2. Promises: F4, F7.

**Found by** an independent model-run test of the clients.

**Symptom.** `put notes`; `put Downloads/plan.md notes/`; `sync notes notes`. The unchanged old `plan.md` is uploaded
and takes the name. The newer version becomes a conflict copy.

**Cause.** `copy_put_bases` (vault `files/tree/state.rs`) drops the foreign base but keeps the first unsynced version,
so `infer_bases` does not recognize the old version.

**Fix.** A path whose base is dropped gets the version with its contents and time as its base.

**Failed attempts.** None.

**Cost.** None.

**Test.** `sources::sync_keeps_what_put_has_stored_from_other_sources`.
