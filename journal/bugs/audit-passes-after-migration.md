# Right after a migration, a primary without any blob passed audits and its release challenge

Status: fixed. Rank 2. Promises: B10, B18, E14, E17, M5.

**Found by** an independent model-run test of faulty providers.

**Symptom.** A bucket moves to three new primaries, of which one fetches each blob on demand. It passes the release challenge, so the former
primaries delete their copies. For 10 s it also passes `audit --full`.

**Cause.** A primary serves entries that it stored in the last 10 s without counting the fetch. For one that has just joined, that is the whole log.

**Fix.** An entry that precedes the active epoch always goes through the gate, and each fetch of it counts. It is recent only for a primary of its own
epoch, which may lack the last rounds. A joining primary may fetch it until its copy is confirmed.

**Failed attempts.** Rejected without being built: refusing such entries to every caller that is not joining. A continuing primary that missed the
last round would have to declare a lag.

**Cost.** In the 10 s after an activation, a fetch of an earlier epoch's entry takes up to two ledger queries, and makes a concurrent audit
inconclusive.

**Test.** `audit_right_after_a_migration_passes_no_primary_that_fetches_on_demand`. Without the fix it fails for the continuing primary, so its case
of the joining one was not seen failing. On real processes, the release challenge is no longer passed, and `audit --full` exits 3.
