# A failed index merge leaks disk space at each retry

Status: open. Rank 3. Promises: W9.

**Found by** an independent model-run test of the store.

**Symptom.** A full index merge starts with less free space than the index's size. It fills the disk, appends exit 4, and each
retry consumes newly freed space.

**Cause.** `compact_later_tiers` checks no space, and `retry_while_full` retries as soon as `min_free_bytes` is free. `lsm-tree`
keeps a failed merge's tables until the next open.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-store/index-merge-fills-disk.py).
