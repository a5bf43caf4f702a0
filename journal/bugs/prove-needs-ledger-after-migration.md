# `prove` needs the ledger for entries of an unknown earlier epoch

Status: fixed. Rank 4. Promises: S5.

**Found by** an independent model-run test of the SDK.

**Symptom.** A device first opens a bucket after a migration or repair. During a ledger outage, `prove` of an earlier entry exits
4, while reads and appends work.

**Cause.** `build_request` always asks for the earliest checkpoint, for which `check_checkpoint` returns `UnknownEpoch`. Nothing
falls back to the latest checkpoint.

**Fix.** Once a majority has answered with an epoch that no lookup supplies, the request asks for the latest checkpoint.
`read_header` always does.

**Failed attempts.** None.

**Cost.** Such a proof takes up to about 4 s, and its checkpoint is not the earliest.

**Test.** `entry_of_an_unknown_earlier_epoch_is_proven_without_the_ledger` in `crates/bucketlog/tests/end_to_end/migration.rs`.
