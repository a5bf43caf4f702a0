# Entries before a device's first epoch are unprovable without the ledger

Status: fixed. Rank 4. Promises: S5.

**Found by** an independent model-run test of the SDK.

**Symptom.** With the ledger down, `prove` exits 4 for an entry written before a migration that preceded the device's first use of
the bucket.

**Cause.** Same bug as prove-needs-ledger-after-migration: the request always sets `is_earliest`, and `check_checkpoint` returns
`UnknownEpoch`.

**Fix.** Once a majority has answered with an epoch that no lookup supplies, the request asks for the latest checkpoint.
`read_header` always does.

**Failed attempts.** None.

**Cost.** Such a proof takes up to about 4 s, and its checkpoint is not the earliest.

**Test.** `entry_of_an_unknown_earlier_epoch_is_proven_without_the_ledger` in `crates/bucketlog/tests/end_to_end/migration.rs`.
