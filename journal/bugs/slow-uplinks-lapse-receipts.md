# A burst of uploads over slow provider uplinks lapses receipts

Status: open. Rank 3. Promises: W6, B18, E7.

**Found by** an independent model-run test of the providers.

**Symptom.** Six providers have 2 Mbit/s each toward their peers, and 150 appends of up to 1 MiB are in flight. Each run gave 4 to 7 verdicts of lapsed receipts,
and some a `withheld_entry` verdict.

**Cause.** Votes and co-signatures wait on a link behind the blobs of other buckets, each of which takes about 20 s.

**Fix.** None. A full one needs links on which votes overtake a blob in transit. That is a new framing, which released peers do not read.

**Failed attempts.** Issuing no receipt while a further blob would take over 5 s on each link gave 1 and 0 lapses, against 7 and 5. In 16 simulated runs, only receipts
of the first 1.5 s still lapsed, before any link was measured. But `sudden_loss_of_bandwidth_lapses_no_receipt` then failed with a repeated proposal,
also with a threshold of 10 s. Not repeating a decided proposal fixed that, and stalled `follower_that_lost_power_pairs_with_a_lagging_primary_without_a_fork`.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/slow-uplinks-lapse-receipts.py).
