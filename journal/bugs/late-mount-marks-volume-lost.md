# A volume that was mounted over a running provider's old directory counted as lost

Status: fixed. Rank 1. Promises: O8, W5.

**Found by** the developer of the store, from a [lead](../leads/store.md).

**Symptom.** Three providers started on old copies during a ledger outage, and their volumes were mounted without a restart. Once the ledger returned,
all three registered a total loss on their intact volumes, and the bucket halted.

**Cause.** The ledger revealed that the open copy was old. The store wrote `lost-state` by its path, which now led to the volume.

**Fix.** The store changes a marker only while `lock` is the file that it has locked. Otherwise the provider exits, and its next start opens the volume.

**Failed attempts.** None.

**Cost.** Two `stat` calls per marker.

**Test.** `loss_is_not_recorded_on_a_volume_that_replaced_the_open_directory`.
