# A damaged start count stops a provider with an intact journal

Status: open. Rank 3. Promises: O3, O4.

**Found by** an independent model-run test of the fix for [refused-old-directory-erases-extra-disk](refused-old-directory-erases-extra-disk.md), which caused it.

**Symptom.** After a flipped bit turns a start count into another number, the provider can exit 1 and ask for `accept-disk`. No data is lost.

**Cause.** The files have no checksum.

**Partial fix.** If `data/start-count` is unreadable or no number, the provider [waits for the ledger's confirmation](uncounted-old-directory.md) and
rewrites it. `directory_without_a_valid_start_count_serves_only_after_the_ledger_confirms_it` tests that.

**Failed attempts.** A lower number is exactly what an old copy has. Leaving that case to the ledger too would accept a copy that lacks a run
during a ledger outage. A checksum would tell them apart, but changes a stored format, and was not built.

**Test.** [An expected failure](../../tests/known-bugs/3-store/damaged-start-count-stops-provider.py).
