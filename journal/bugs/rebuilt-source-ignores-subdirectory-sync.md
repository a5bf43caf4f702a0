# After a `sync` of its subdirectory, `put` of a rebuilt source skips an edit

Status: fixed. Rank 2. Promises: F1.

**Found by** an independent model-run test of the file commands.

**Symptom.** After a `sync` of its subdirectory, `put` of a rebuilt source skips an edit.

**Cause.** That `sync` moves the whole source out of the put state. Shared states introduced this.

**Fix.** The rebuilt source takes only the bases of its own subtree.

**Test.** `rebuilt_source_replaces_the_old_one_after_a_sync_of_its_subdirectory`. It has not been run without the fix.
