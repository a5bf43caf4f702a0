# `sync` removes a file that `put` stored from elsewhere, after a `put` of its parent

Status: fixed. Rank 1. Promises: F4.

**Found by** an independent model-run test of the clients.

**Symptom.** `sync Documents/notes`; `put Documents`; `put Downloads/scan.pdf Documents/notes/`; create any file in
`notes`; `sync`. It removes `scan.pdf` from the bucket and exits 0, although the directory never had it. The version
stays in the history until `gc --keep 0`.

**Cause.** `SyncState::leave_enclosing_state` (vault `files/tree/state.rs`) copies all bases of the put state below the
directory. Unlike `copy_put_bases`, it does not drop `list_foreign_bases`.

**Fix.** Both ways of taking bases from the put state drop those of other sources, in `drop_put_bases`.

**Failed attempts.** None.

**Cost.** None.

**Test.** `sources::sync_keeps_what_put_has_stored_from_other_sources`.
