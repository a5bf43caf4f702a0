# Setting a device's clock back hides a late save

Status: fixed. Rank 2. Promises: B6, E2, E3, P6.

**Found by** an independent model-run test of the SDK.

**Symptom.** A device gets a receipt while its clock is 2 minutes fast, and the clock is then corrected. Although the save is
late, `dispute` counts the receipt as honored and releases it.

**Cause.** `is_overdue` compares wall-clock times, and `confirm_honored` accepts any inclusion proof without checking its anchor
against the receipt's time.

**Fix.** `disputes/deadline.rs` holds the one rule. The process that got a receipt measures from the submission, with the
monotonic and the wall clock. Any other compares its wall clock with both the arrival and the receipt's own time, which is the
ledger's. In doubt, only a timely anchor releases the receipt. The ledger's clock decides whether a receipt is too old or
post-dated. One case remains undetected: another process sees the save, and its clock has meanwhile become slow by about the
length of the delay.

**Failed attempts.** None.

**Cost.** With a clock that is over 30 s fast, a retry in another process leaves the receipt until an anchor is checked. An
expired or post-dated receipt takes one more ledger call.

**Test.** `late_save_keeps_its_receipt_although_the_stored_time_of_arrival_is_recent` in
`crates/bucketlog-client/tests/sdk/receipts.rs`.
