# After `share`, `sync` undoes offline removals

Status: fixed. Rank 2.

**Found by** an independent model-run test.

**Symptom.** If no file of the directory was unchanged, `sync` downloaded the deleted and renamed files again.

**Cause.** Only an unchanged file counted as evidence that the bases describe the directory.

**Fix.** The directory's identity counts too. An unchanged file remains the evidence on a disk without IDs. See [the design](../sync-bases-between-buckets.md).

**Cost.** [The design](../sync-bases-between-buckets.md#costs) lists the costs.

**Test.** `turns::folder_cases::share_keeps_offline_removals_unless_the_directory_was_deleted`.
