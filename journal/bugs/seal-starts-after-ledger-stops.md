# A seal started after the ledger had stopped

Status: fixed. Rank 3. Promises: M9, W5.

**Found by** an independent model-run test of the providers.

**Symptom.** A destination finished its copy 50 ms after the last ledger node had exited. The old primaries sealed, and writes waited for the ledger.

**Cause.** The ledger counts as live for 450 ms after its last keepalive, and the seal required nothing more.

**Fix.** A primary tells its peers that the destinations are ready only after the ledger has answered a read that began afterwards.

**Failed attempts.** None. The ledger can still fail between that answer and the activation. Unsealing on a timeout would fork if the activation had committed.

**Cost.** One ledger read per old primary and report of a ready destination, until the seal. Writes do not wait for it.

**Test.** `no_seal_starts_before_the_primaries_notice_that_the_ledger_has_stopped`. Without the fix the epoch is sealed.
