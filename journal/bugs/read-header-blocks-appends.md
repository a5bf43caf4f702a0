# Unlinked checkpoints from `read_header` make appends fail

Status: open. Rank 3. Promises: W5.

**Found by** an independent model-run test of the SDK.

**Symptom.** Reading 1,100 headers from separate rounds makes each append return `Unavailable`, also in a new `Client` on the same
`DiskStore`.

**Cause.** Same bug as headers-block-appends: `read_header` never links its checkpoints, and `check_submission` refuses appends at
1,024 unlinked ones.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-client/read-header-blocks-appends.py).
