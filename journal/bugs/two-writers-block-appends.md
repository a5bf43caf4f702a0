# Two busy writers with high latency block their own appends

Status: open. Rank 3. Promises: W5.

**Found by** an independent model-run test of the SDK.

**Symptom.** Two devices each append 200 blobs per second with a round trip of 1.5 s. Within 45 s appends fail with "await a
consistency proof", and they still fail after the load ends.

**Cause.** `accept_saved` links only 31 checkpoints per round trip, fewer than arrive. At 1,024 `check_submission` refuses all
appends, so no reply starts another linking read.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-client/two-writers-block-appends.py).
