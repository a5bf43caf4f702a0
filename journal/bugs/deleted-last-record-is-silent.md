# Deletion of a vault's latest record goes unnoticed

Status: open. Rank 2.

**Found by** an independent model-run test of the file commands.

**Symptom.** An application deletes the latest record with `Bucket::delete`. A new device reads the previous contents without a
warning, and after its `gc` the first device does too.

**Cause.** `Search::find_metadata` reports a deleted entry only if a later trusted link lists it, and `scan_entries` omits deleted
entries.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/2-files/deleted-last-record-is-silent.py).
