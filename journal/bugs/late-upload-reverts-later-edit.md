# An interrupted upload reverted a later, confirmed edit

Status: fixed. Rank 2. Promises: F4, F14.

**Found by** an independent model-run test of the clients.

**Symptom.** A provider saved the record of an interrupted `sync` after that of the next one.

**Cause.** The records of `sync` and `put` had no commit ID, so replay took the late one for the later edit.

**Fix.** A pass stores its commit ID with its intents. The next `sync` or `put` of those paths cancels the commit before it
plans, and so does `rm` after a `put`. If the bucket refuses the cancellation, the pass still downloads, and fails.

**Failed attempts.** In the file simulation, a device without edits appended a cancellation, which F7 forbids. In seed 123,
a full bucket had refused it in a pass that then succeeded. In seeds 4 and 277, the interrupted `put` had only stored new
times. Any later version outdates those, so such a commit needs no cancellation.

**Cost.** About 150 bytes and one signature per commit, a row in the edit table per process, and one record after an
interruption. `rm` loads the put state once more.

**Test.** `commits::upload_that_is_saved_after_the_next_sync_has_no_effect` and
`commits::put_that_is_saved_after_the_next_command_has_no_effect`.
