# `sync` uploads a tree again that `rm` has deleted, if it was the REMOTE of a `put`

Status: fixed. Rank 1. Promises: F4, F19.

**Found by** an independent model-run test of the clients.

**Symptom.** `put Documents/notes Documents/notes`; `put Documents/tax Documents/tax`; `rm Documents/tax`; `sync
Documents Documents`. It uploads all unchanged files of `tax` and exits 0. Seen once each: the same with a `put` of a
single file; and `put Docs; rm Docs/n`, another device stores `Docs/n/new`, `sync Docs/n Docs/n`. REMOTE of the `sync`
exists in all three.

**Cause (by reading).** `SyncedTree::list_removed_roots` (vault `files/tree/synced.rs`) lists only descendants.
`copy_put_bases` (`state.rs`) therefore copies an `Intent::Removed` at `path` itself without turning it into `Compare`,
along with the first unsynced version. `correct_bases` then takes that subtree for compared (`compared_roots`), and its
files for new.

**Fix.** The mark stays in the state that takes the bases, also if it is on the root or an ancestor. The last correction
of a pass resolves it.

**Failed attempts.** None.

**Cost.** None.

**Test.** `sources::first_sync_does_not_upload_a_deleted_source_of_put`.
