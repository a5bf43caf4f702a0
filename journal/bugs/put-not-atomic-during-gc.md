# A `put` becomes visible in parts during a collection

Status: open. Rank 2. Promises: F15, F20, F3.

**Found by** an independent model-run test of the clients.

**Symptom.** One version has the new tree without the file whose reused chunk was deleted.

**Cause.** The writer and replay drop single writes and apply the rest.

**Fix.** None yet. Replay rejects a whole record that has a commit ID, but `put` sets none.

**Failed attempts.** Setting one passed the reproduction, as part of the attempt in
[late-upload-reverts-later-edit](late-upload-reverts-later-edit.md).

**Cost.** None.

**Test.** The reproduction on real processes.
