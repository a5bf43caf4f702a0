# `sync` uploads contents that `rm` has deleted as a conflict copy, if a new file has their name

Status: fixed. Rank 1. Promises: F4, F19.

**Found by** an independent model-run test of the clients.

**Symptom.** `sync Documents/notes`; `put Documents`; `rm Documents/notes/config`, which holds a password; any device
stores a redacted `config`; `sync`. It renames the unchanged local file to `config (conflict local)`, uploads it and
exits 0. Without the `put`, nothing is uploaded. `put DIR; rm; put of the replacement; sync DIR` does the same (once).

**Cause (by reading).** `clear_put_state` drops the base, and `drop_put_bases` (vault `files/tree/state.rs`) leaves it
to `infer_bases`, whose base has `is_inferred`. `leave_enclosing_state` has overwritten the directory's own real base.
`plan.rs:132` keeps a conflict copy for an inferred base whose version is discarded, as for a backup, instead of using
`.bucketlog-kept`.

**Fix.** `recover_removed_bases` gives such a file a base that does not count as inferred, so it moves to
`.bucketlog-kept`.

**Failed attempts.** None.

**Cost.** None.

**Test.** `sources::deleted_file_whose_name_is_reused_is_not_uploaded_as_a_conflict_copy`.
