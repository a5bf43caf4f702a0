# A device that missed a repair cannot work during a ledger outage

Status: fixed. Rank 3. Promises: S5, M10.

**Found by** an independent model-run test of the SDK.

**Symptom.** A bucket moves while a device is idle, and the ledger later fails. That device's reads and appends exit 4 until the
ledger returns, although all primaries are healthy.

**Cause.** The provider's `locate_bucket` only forwards lookups to the ledger and stores no signed record of its epoch, so
`check_checkpoint` returns `UnknownEpoch`.

**Fix.** After an activation, the former and the new primaries fetch the bucket's signed lookup in the background and store it
in `lookups/`. `locate_bucket` returns it when the ledger fails. A start without the directory's `complete` file scans the
buckets, which covers upgrades and crashes. A move in the moments before the outage may have no stored lookup yet, and a former
primary knows only the epoch that followed its own.

**Failed attempts.** None.

**Cost.** One ledger lookup, two syncs and one small file per moved bucket and provider, at up to 100 a second. A former primary
keeps that file. The first start after the upgrade reads every bucket's row. Neither was measured with many buckets. The stored
answer follows the ledger's timeout of 3 s.

**Test.** `device_that_missed_a_migration_follows_it_without_the_ledger` in `crates/bucketlog/tests/end_to_end/migration.rs`.
