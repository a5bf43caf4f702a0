# After a `sync` of its subdirectory, `put` of a rebuilt source skips an edit

Status: open. Rank 2. Promises: F1.

**Found by** an independent model-run test of the file commands.

**Symptom.** After a `sync` of its subdirectory, `put` of a rebuilt source skips an edit.

**Cause.** That `sync` moves the whole source out of the put state. Shared states introduced this.

**Fix.** None yet. It should take only its subtree.
