# Saturated peer links lapse receipts

Status: fixed. Rank 3. Promises: W6, B18.

**Found by** an independent model-run test of the providers.

**Symptom.** Eight users each `put` 12 MiB at once over peer links of 2 MB/s. All exit 4, and the honest providers get dozens of
verdicts.

**Cause.** `check_admission` ignores the peer links' backlog, and `advance_generation` stops counting an append after 2 s.
`repeat_messages` and takeovers then multiply the traffic.

**Fix.** An entry waits without a receipt until its links' [send windows](../send-windows.md) have space. Behind a backlog, a receipt
also waits for the first vote. The same load then lapsed no receipt. Six `put` commands succeeded and two were refused as overload.

**Failed attempts and cost.** See [send windows](../send-windows.md).

**Test.** `uploads_of_many_buckets_lapse_no_receipt`, `sudden_loss_of_bandwidth_lapses_no_receipt` and
`blob_that_outlasts_the_receipt_deadline_is_saved_without_a_receipt`. Each also requires that every blob is saved.
