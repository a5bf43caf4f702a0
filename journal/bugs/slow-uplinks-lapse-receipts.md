# A burst of uploads over slow provider uplinks lapses receipts

Status: fixed. Rank 3. Promises: W6, B18, E7.

**Found by** an independent model-run test of the providers.

**Symptom.** Six providers have 2 Mbit/s each toward their peers, and 150 appends of up to 1 MiB are in flight. Each run gave 1 to 7 verdicts of lapsed receipts,
and some a `withheld_entry` verdict.

**Cause.** Votes and co-signatures waited on a link behind the blobs of other buckets, each of which takes about 20 s. And a blob that got its receipt as the burst began
lost round after round to small proposals, which overtook each of its repetitions.

**Fix.** [Votes overtake blobs](../link-framing.md). A receipt is [sent with its checkpoint](../receipt-timing.md), unless its proposal is small and the links are idle.

**Failed attempts.** With one queue per link, issuing no receipt while a further blob would take over 5 s on each link gave 1 and 0 lapses, against 7 and 5. In 16 simulated runs, only receipts
of the first 1.5 s still lapsed, before any link was measured. But `sudden_loss_of_bandwidth_lapses_no_receipt` then failed with a repeated proposal,
also with a threshold of 10 s. Not repeating a decided proposal fixed that, and stalled `follower_that_lost_power_pairs_with_a_lagging_primary_without_a_fork`.

With three queues, that rule passed 22 runs and the bug was closed. It then failed once in CI, and in 2 of 30 further runs.

**Test.** The simulator's `slow_receipts`, `votes_overtake_the_blobs_of_other_buckets`, and [the script](../../tests/known-bugs/fixed/slow-uplinks-lapse-receipts.py).
