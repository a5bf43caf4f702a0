# A start without the last segment hides that segment when it returns

Status: fixed. Rank 1. Promises: O7, O8.

**Found by** an independent model-run test of the store.

**Symptom.** Three providers start once on extra disks that lack only the newest segment, as after an unfinished copy, and exit 1.
With the file back, they still refuse to start. With `accept-disk`, reads and appends exit 4 (observed for 40 s), and the returned
file is deleted, although it is the only copy of its entries. Before `44f5a19c` the bucket halted too, but the file stayed.

**Cause.** The journal has no gap, so `find_missing_end` passes. `Store::open` writes a boot segment with the missing file's name
to `data/journal` before the ledger refuses the disk. The returned file loses to it, and `enable_extra_directories` deletes it as
obsolete.

**Fix.** A start writes no segment until its disk is [confirmed](../disk-confirmation.md), and an overlapping segment is quarantined instead of deleted.

**Test.** `refused_start_without_the_last_segment_leaves_that_segment_usable`.
