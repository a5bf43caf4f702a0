# An interrupted upload reverts a later, confirmed edit

Status: open. Rank 2. Promises: F4, F14.

**Found by** an independent model-run test of the clients.

**Symptom.** A provider saves the record of an interrupted `sync` after that of the next one.

**Cause.** The records of `sync` and `put` have no commit ID, so replay takes the late one for the later edit.

**Fix.** None yet.

**Failed attempts.** Storing a commit ID with the intents, and cancelling it in the next pass, passed the reproduction.
In seed 123 of the file simulation, a device without edits then appended, which F7 forbids.

**Cost.** None.

**Test.** The reproduction on real processes.
