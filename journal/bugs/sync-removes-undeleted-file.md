# `sync` unlinked a removed file that `get --version` had just restored

Status: fixed. Rank 2. Promises: F3, F4.

**Found by** an independent model-run test of the clients.

**Symptom.** After `sync`, `rm --keep-history` and `get --version` into the old path, the next `sync` unlinked the file
and exited 0. `put` skipped it as unchanged. d96856e does the same.

**Cause.** `get --version` keeps the bases, so that what it restores counts as an edit. A version that equals the base
counted as unchanged, and the remote change won.

**Fix.** `get --version` drops the base of a restored file that equals it, unless the bucket's current version does too.
The file is then new, and an edit beats a removal.

**Failed attempts.** None.

**Cost.** As for any edit of an outdated file, a newer version becomes a conflict copy. Empty directories needed [another fix](sync-reverts-empty-directory.md).

**Test.** `bases::restored_version_that_equals_the_base_is_stored`, which fails without the fix.
