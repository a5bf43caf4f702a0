# A migration to two destinations without the ledger stopped all writes

Status: fixed. Rank 3. Promises: W5, M8, M10.

**Found by** an independent model-run test of the providers.

**Symptom.** Two destinations lost the ledger during the copy. The epoch was activated, and its bucket took no writes.

**Cause.** They never learned of the activation. [two-primaries-without-ledger-stall](two-primaries-without-ledger-stall.md) has the fix,
its cost and the test.
