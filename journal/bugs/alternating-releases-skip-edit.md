# `put` skips an edit after d96856e has used the same profile

Status: fixed. Rank 2. Promises: U3, F4.

**Found by** an independent model-run test of the clients.

**Symptom.** This release stores a file, d96856e stores an edit, and the user changes the file back. This release's `put` exits 0 with a
warning, and the bucket keeps the edit.

**Cause.** Each release had its own put state, so the file equaled its base.

**Fix.** A directory takes the place of the old put state, as in [old-sync-loses-bases](old-sync-loses-bases.md).

**Failed attempts.** None.

**Cost.** With that profile, d96856e fails wherever it needs the put state, until `trees/put.v2` is removed.

**Test.** A script with the released program.

**Since 0.4.** Nodes [refuse the programs of earlier releases](../release-refusal.md), so this can no longer be triggered, and its script is deleted.
