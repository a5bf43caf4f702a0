# A salvage replaced a fresh archive with one that had a losing proposal instead of the saved write

Status: fixed. Rank 1. Promises: X5, B11.

**Found by** an independent model-run test of the fixes to export and salvage.

**Symptom.** Without the ledger, a lagging primary's salvage overwrote the only copy of a saved entry.

**Cause.** The fix for [known-salvage-drops-last-round](known-salvage-drops-last-round.md) counted unconfirmed entries when it
compared the lengths of the two archives. No release had this.

**Fix.** A salvage replaces only an archive that ends within its co-signed entries, or that has the same root.

**Failed attempts.** None.

**Cost.** None.

**Test.** `salvage_with_an_unconfirmed_entry_replaces_no_archive_that_has_a_saved_one_there`.
