# A lost abort leaves the bucket sealed

Status: open. Rank 1. Found by an independent model-run test on real processes.

**Symptom.** An accepted ledger loss gives up the abort of a sealed migration, which its destinations have read and two old primaries have missed. The bucket takes no writes although all providers run.
The earlier code stalled too, until its 24-hour timeout, which [could fork](resumption-after-ledger-loss-forks-bucket.md) and is gone.

**Cause.** The retired destinations do not sign, the ledger does not abort the migration again, and only one old primary consents to a resumption.

**Attempt.** Three designs were checked against the code and rejected. None was built.

| Design | Why it fails |
|---|---|
| The retired destinations join the same epoch again. | The lost records may also have a resumption after the abort, with saved writes. The activation would fork it. |
| The ledger aborts on the one old primary's consent. | A Byzantine primary could then replace a lost activation. |
| A retired destination sends `ReportInactive`. | `Role::Retired` does not record whether the provider was ever active in that epoch, so its report could be false. A role that records the abort is a new stored format. |

**Test.** [An expected failure](../../tests/known-bugs/1-protocol/lost-abort-halts-sealed-bucket.py) shows it.
