# One slow sync leaked a provider's send windows

Status: fixed. Rank 3. Promises: W5.

**Found by** an independent model-run test of the providers.

**Symptom.** After each provider had had one slow sync during an upload, an `append` of 100 KB to another bucket exited 4 without any fault.

**Cause.** A proposal reserves its share of the [send windows](../send-windows.md) until it is synced. If a peer's proposal won first, the round went to the pool with that share.

**Fix.** `Round::release_to_pool` drops the reservations.

**Failed attempts.** None.

**Cost.** None.

**Test.** `proposal_that_loses_before_its_sync_frees_the_send_windows`.
