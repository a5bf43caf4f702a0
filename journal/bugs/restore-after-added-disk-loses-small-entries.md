# After a bulk disk is added, `restore-journal` loses every entry that never moves

Status: fixed.

**Found by** an independent model-run test.

**Symptom.** After three restores in turn, no primary had entry 0.

**Cause.** Footers from the time with one disk have no entries, and moved to the bulk disk unchanged. No moved range was checked after the restore.

**Fix.** A footer's name records whether it has entries, and any other footer is written again. See [the coverage of footers](../footer-coverage.md). The check of the whole journal finds what a restore lacks, also in a store that release 0.4 has restored.

**Cost.** [The design](../footer-coverage.md#costs) lists the costs.

**Test.** `recoveries::restore_after_an_added_disk_needs_no_peer_for_small_entries`, `fixtures::footers_of_release_4_get_their_entries` and `fixtures::store_of_release_4_finds_the_entries_that_its_restore_has_omitted`.
