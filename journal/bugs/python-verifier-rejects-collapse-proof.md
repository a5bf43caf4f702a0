# The Python verifier rejected the proof of a collapse entry

Status: fixed. Rank 2. Promises: E6.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** It failed with an invalid variant.

**Cause.** Its `EntryKind` lacked `collapse`.

**Fix.** Added.

**Failed attempts.** None.

**Cost.** None.

**Test.** `test_verifier_knows_every_documented_entry_kind`.
