# `rm -rf` of a watched shared folder removes its files for all members

Status: fixed. Rank 2.

**Found by** an independent model-run test.

**Symptom.** A pass of `sync --watch` during the deletion stored thousands of removals.

**Cause.** A recursive deletion removes the root last, and looks like ordinary removals until then.

**Fix.** A continuous `sync` stores a folder's removals once it has found no further one for 1 s, or after 5 minutes. A deletion that pauses for over 1 s cannot be told from one that has ended, so it still removes the files deleted so far. They stay in the history.

**Cost.** [The design](../sync-bases-between-buckets.md#costs) lists the costs.

**Test.** `turns::folder_cases::continuous_sync_removes_nothing_while_a_folder_is_being_deleted`.
