# A member who had only read a folder restored a conflict copy that `rm` had deleted

Status: fixed. Rank 1. Found by an independent model-run test of [the copy of late writes](known-partitioned-bucket-saves-after-import.md). It was never released.

**Cause.** A conflict copy has no device, so every device that had cached one took it for its own late change, and stored it in the new bucket.

**Fix.** It counts only for the devices that wrote one of the two versions.

**Cost.** Both of those still copy it, so the second can restore it after an `rm`. Leaving it to one would lose the text if that device never returns.

**Test.** `conflict_copy_is_a_change_only_of_the_devices_that_wrote_its_versions`. Only the finder's script was seen failing.
