# A device that missed a repair cannot work during a ledger outage

Status: open. Rank 3. Promises: S5, M10.

**Found by** an independent model-run test of the SDK.

**Symptom.** A bucket moves while a device is idle, and the ledger later fails. That device's reads and appends exit 4 until the
ledger returns, although all primaries are healthy.

**Cause.** The provider's `locate_bucket` only forwards lookups to the ledger and stores no signed record of its epoch, so
`check_checkpoint` returns `UnknownEpoch`.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-client/stale-device-ledger-outage.py).
