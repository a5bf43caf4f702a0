# A mixed batch loses its order during other uploads

Status: open. Rank 2. Promises: S2.

**Found by** an independent model-run test of the SDK.

**Symptom.** With 40 uploads in flight across a leader change, a batch's small second entry is saved before its large first one.

**Cause.** Same bug as batch-reordered-during-upload: `select_first_provider` routes each entry without regard to its predecessor.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/2-client/batch-reorders-beside-upload.py).
