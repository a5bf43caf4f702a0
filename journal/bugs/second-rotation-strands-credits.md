# Credits sent to an account's first key are stranded after two rotations

Status: open. Rank 3. Promises: C11.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** After rotations from key A to B to C, somebody sends credits to A. `take-over` exits 1 for both B and C.

**Cause.** `take_over_account` requires the sender to be the direct successor and also the current key.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-rules/second-rotation-strands-credits.py).
