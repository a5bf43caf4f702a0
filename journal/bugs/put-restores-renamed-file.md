# After `mv` on the same device, `put` stores the old name again

Status: fixed. Rank 4. Found by an independent model-run test.

**Class** undone rename.

**Trigger** Plain use: `put source`, `bucketlog mv source/draft source/final`, and `put source`.

**Got** Exit 0, and the bucket has both names.

**Expected** `source/draft` is skipped, as after a rename on another device.

**Cause** `clear_put_state` (bucketlog-sync/src/removal_hooks.rs) drops the bases for a rename as for `rm`. That may be intended, but is not documented.

**Same mistake** None found.

**Repeats** 3 of 3. The control passes.

**Fix** A rename keeps the bases, so `put` treats it like one on another device. A `put` whose own root was renamed still stores that again.

**Cost.** None.

**Test** `put_does_not_undo_a_rename_on_the_same_device` in `tests/files/renames.rs`.
