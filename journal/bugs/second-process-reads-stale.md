# A running process ignores checkpoints that another process stored

Status: open. Rank 2. Promises: R1.

**Found by** an independent model-run test of the SDK.

**Symptom.** Two processes share a `DiskStore`, and one saves an entry. If only a lagging primary is reachable, the other's
`read_latest` omits that entry.

**Cause.** `open_bucket` loads stored checkpoints once, and `write_updates` never merges the store back into memory.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/2-client/second-process-reads-stale.py).
