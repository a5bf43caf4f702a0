# After an unconfirmed `append` expires, its bytes cannot be appended

Status: open. Rank 3. Promises: W5, P1.

**Found by** an independent model-run test of the clients.

**Symptom.** Each attempt exits 1.

**Cause.** The profile keeps the expired write ID and submits it again.

**Fix.** Incomplete. `find_write` must skip collapsed entries.

**Failed attempts.** After `Expired`, `append` searches the log for the blob before it takes a new ID. That search fails
at the first collapsed entry, whose header has no proof. The search after an import uses the same code.

**Cost.** None.

**Test.** The reproduction on real processes.
