# The index fills the first disk although an added disk is empty

Status: open. Rank 3. Promises: W9, W6.

**Found by** an independent model-run test of the store.

**Symptom.** A disk is added after the first has reached `min_free_bytes`. Writes resume, and later stop again when the growing
index fills the first disk.

**Cause.** The index stays on the first disk, where `check_space` requires a quarter of `min_free_bytes`. No segment ever moves to
another disk.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-store/added-disk-stays-unusable.py).
