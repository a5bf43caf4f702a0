# A resumed import does not list the keys that lost access

Status: open. Rank 4. Promises: X9, X8.

**Found by** an independent model-run test of export and import.

**Symptom.** An import is interrupted while it waits for an old bucket without a majority, and is repeated. It exits 0 with empty
`ungranted_keys`, although guests have no access.

**Cause.** `finish_import` fills `ungranted_keys` only in the attempt that appends the final policy.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/4-import/resumed-import-omits-ungranted-keys.py).
