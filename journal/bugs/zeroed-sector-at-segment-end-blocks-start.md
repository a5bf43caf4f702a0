# One zeroed sector at the journal's end stops a provider until `accept-disk`

Status: fixed.

**Found by** an independent model-run test.

**Symptom.** After a kill, the loss of one of the last two sectors looked like a rollback.

**Cause.** The parity of the last batches was written up to half a second later.

**Fix.** It is written after each batch, unless another sync is already requested. The half second remains under load, and a power loss can still drop the parity.

**Cost.** One more write to the page cache for such a batch. That was not measured.

**Test.** `repair::zeroed_last_sector_right_after_a_kill_is_no_rollback`.
