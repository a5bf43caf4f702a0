# An interrupted `sync` of a renamed folder removes files for all members

Status: fixed. Rank 2.

**Found by** an independent model-run test.

**Symptom.** After `mv Trip Rome` and a killed `sync DIR Trip`, `sync DIR Rome` removed every file that the first had removed locally.

**Cause.** The folder's state was cleared only after the vault's pass had removed the files.

**Fix.** The source is cleared before any transfer. For a state that 0.4 left, a folder's pass drops each base of an absent file that the vault's state has taken over. See [the design](../sync-bases-between-buckets.md).

**Cost.** [The design](../sync-bases-between-buckets.md#costs) lists the costs.

**Test.** `turns::folder_cases::pass_that_fails_after_its_local_removals_removes_nothing_from_a_moved_folder`, and `trees::state_migration::sync_that_release_0_4_began_at_the_former_path_of_a_folder_removes_nothing`.
