# `share` drops the bases of a nested or moved directory

Status: fixed. Rank 2.

**Found by** an independent model-run test.

**Symptom.** A device that had synchronized only a subdirectory, or had moved the directory, uploaded a deleted file to the members and reverted an edit.

**Cause.** The search for the vault's bases ignored nested and linked states.

**Fix.** A relocation opens the source like any pass. See [the design](../sync-bases-between-buckets.md).

**Cost.** [The design](../sync-bases-between-buckets.md#costs) lists the costs.

**Test.** `turns::folder_cases::outdated_directories_give_the_members_nothing`.
