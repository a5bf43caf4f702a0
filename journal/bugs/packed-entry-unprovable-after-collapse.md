# A deleted entry before a collapsed run loses its proof

Status: open. Rank 4. Promises: D3.

**Found by** an independent model-run test of the store.

**Symptom.** A blob whose write ID has no time is deleted and packed with later blobs, which are then collapsed. After another
compaction and a restart, `prove` of it fails on all primaries.

**Cause.** `retain_pack` keeps only the pack's last checkpoint, which lies inside the run and whose peaks `write_run` did not
keep. `prove_entry` does not fall back to the latest checkpoint.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/4-store/packed-entry-unprovable-after-collapse.py).
