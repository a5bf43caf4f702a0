# A damaged start count stops a provider with an intact journal

Status: open. Rank 3. Promises: O3, O4.

**Found by** an independent model-run test of the fix for [refused-old-directory-erases-extra-disk](refused-old-directory-erases-extra-disk.md), which caused it.

**Symptom.** After one bit of `data/start-count` flips, the provider exits 1 and asks for `accept-disk`. No data is lost.

**Cause.** `read_count` returns 0 for a file that it cannot read or parse, and the files have no checksum.

**Failed attempts.** None was built. Two designs were rejected. Skipping the check for an unreadable count would open an old copy with such a count,
which can lose data. Repeating the count within the file would correct a bit, but not a bad sector. A second file with checksums remains to be tried.

**Test.** [An expected failure](../../tests/known-bugs/3-store/damaged-start-count-stops-provider.py).
