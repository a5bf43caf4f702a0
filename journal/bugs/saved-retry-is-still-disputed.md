# The SDK disputes a receipt whose retry was saved

Status: fixed. Rank 2. Promises: E2, E7.

**Found by** an independent model-run test of the SDK.

**Symptom.** An append times out with a receipt, its retry is saved in time, and the primaries then stop. The client still
disputes, and the honest leader gets a verdict.

**Cause.** `accept_result` cancels only its own job's watchers. The first attempt's `watch_receipt` keeps a copy of the receipt,
and `dispute_receipt` does not check the store.

**Fix.** The watches are registered by entry ID, so a save of any attempt, or `release_receipt`, ends them. Before it disputes a
stored receipt, a watch checks that no other process has released it.

**Failed attempts.** None.

**Cost.** One access to the store before a dispute.

**Test.** `saved_retry_ends_the_watches_of_earlier_attempts` and `receipt_that_another_process_has_released_is_not_disputed` in
`crates/bucketlog-client/tests/sdk/receipts.rs`.
