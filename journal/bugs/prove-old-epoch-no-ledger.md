# Entries before a device's first epoch are unprovable without the ledger

Status: open. Rank 4. Promises: S5.

**Found by** an independent model-run test of the SDK.

**Symptom.** With the ledger down, `prove` exits 4 for an entry written before a migration that preceded the device's first use of
the bucket.

**Cause.** Same bug as prove-needs-ledger-after-migration: the request always sets `is_earliest`, and `check_checkpoint` returns
`UnknownEpoch`.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/4-client/prove-old-epoch-no-ledger.py).
