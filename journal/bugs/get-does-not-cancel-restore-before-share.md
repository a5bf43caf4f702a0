# A plain `get` does not cancel a restore from before `share`

Status: fixed. Rank 2.

**Found by** an independent model-run test.

**Symptom.** After `get --version` and `get`, `sync` gave the members a deleted file and an old draft.

**Cause.** The restore's intents stayed in the vault's state, and the later commands used the folder's.

**Fix.** The bases move to the vault for the restore, and back with its intents. A cancelled version that the folder lacks goes to `.bucketlog-kept`. See [the design](../sync-bases-between-buckets.md).

**Cost.** [The design](../sync-bases-between-buckets.md#costs) lists the costs.

**Test.** `turns::folder_cases::restore_from_before_share_is_an_edit_until_get_cancels_it`.
