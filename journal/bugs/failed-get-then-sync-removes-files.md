# After a failed `get` of a lost nested target, `sync` removes the rest from the bucket

Status: open. Rank 1. Promises: F8, F12.

**Found by** an independent model-run test of the file commands.

**Symptom.** After a failed `get` of a lost nested target, `sync` removes the rest from the bucket.

**Cause.** The new directory gets a base, and its children keep those of the lost one. Shared states introduced this.

**Fix.** None yet. `get` should drop the bases of the absent paths that it is asked for.
