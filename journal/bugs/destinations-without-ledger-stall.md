# A migration activates on destinations that cannot reach the ledger

Status: open. Rank 3. Promises: W5, M8, M10.

**Found by** an independent model-run test of the providers.

**Symptom.** Two destinations lose the ledger during the copy. The migration still activates, and appends then exit 4.

**Cause.** Destinations call `send_ready` and co-sign in `advance_handover` without checking `is_ledger_live`. They cannot vote
until their own feed shows the activation, which peers cannot relay.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/destinations-without-ledger-stall.py).
