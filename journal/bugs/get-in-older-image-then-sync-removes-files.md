# After a `get` of one file into an older image, `sync` removes the other newer files

Status: open. Rank 1. Promises: F8, F9.

**Found by** an independent model-run test of the file commands.

**Symptom.** After a `get` of one file into an older image, `sync` removes the other newer files.

**Cause.** The download sets the change time that was the only evidence.

**Fix.** None yet. `get` should mark the ancestors for comparison.
