# `prove` needs the ledger for entries of an unknown earlier epoch

Status: open. Rank 4. Promises: S5.

**Found by** an independent model-run test of the SDK.

**Symptom.** A device first opens a bucket after a migration or repair. During a ledger outage, `prove` of an earlier entry exits
4, while reads and appends work.

**Cause.** `build_request` always asks for the earliest checkpoint, for which `check_checkpoint` returns `UnknownEpoch`. Nothing
falls back to the latest checkpoint.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/4-client/prove-needs-ledger-after-migration.py).
