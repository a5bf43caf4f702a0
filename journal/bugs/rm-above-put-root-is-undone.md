# `sync` uploads a deleted tree again if `rm` named a parent of a `put`'s REMOTE

Status: fixed. Rank 1. Promises: F4, F19.

**Found by** an independent model-run test of the clients.

**Symptom.** `put Documents/tax/2026 Documents/tax/2026`; `rm Documents/tax`; `sync Documents Documents` uploads the deleted files and exits
0.

**Cause.** `clear_put_state` left a mark only if the named path itself had a base.

**Fix.** It leaves one if any path below had a state. See [put-below-removed-directory-undoes-rm](put-below-removed-directory-undoes-rm.md).

**Failed attempts.** None.

**Cost.** None.

**Test.** `sources::first_sync_does_not_upload_a_source_of_put_whose_parent_was_deleted`, which fails if only a base of the named path leaves a mark.
