# A start that was refused for a missing segment had recorded a loss

Status: fixed. Rank 1. Promises: O7, O8.

**Found by** an independent model-run test of the fix for [snapshot-after-crash-erases-extra-disk](snapshot-after-crash-erases-extra-disk.md).

**Symptom.** Three providers exited because a segment was not yet copied. With the file back, each declared a total loss.

**Cause.** The replay sets the loss markers before the refusal.

**Fix.** The refusal clears the markers of its replay. It now applies to every new gap that reaches the start of a segment.

**Failed attempts.** Finding missing segments by the files' lengths failed the test in 1 of 40 runs. By the code, zero fill of the previous file can cover a short segment.

**Cost.** With extra directories, damage to the end of a segment that a start finds needs `accept-disk`. By the code, a kill during that replay can still leave a marker.

**Test.** `segment_that_returns_after_a_refused_start_is_no_loss`.
