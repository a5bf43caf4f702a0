# A burst of uploads over slow provider uplinks lapses receipts

Status: open. Rank 3. Promises: W6, B18, E7.

**Found by** an independent model-run test of the providers.

**Symptom.** Six providers have 2 Mbit/s each toward their peers, and 150 appends of up to 1 MiB are in flight. Each run gave 1 to 7 verdicts of lapsed receipts,
and some a `withheld_entry` verdict.

**Cause.** Votes and co-signatures waited on a link behind the blobs of other buckets, each of which takes about 20 s. And an entry that lost its round waited for the winner's blobs.

**Fix.** Votes overtake blobs, and a primary whose links are that slow issues no receipts. [link-framing.md](../link-framing.md) has each part's effect.

**Failed attempts.** With one queue per link, issuing no receipt while a further blob would take over 5 s on each link gave 1 and 0 lapses, against 7 and 5. In 16 simulated runs, only receipts
of the first 1.5 s still lapsed, before any link was measured. But `sudden_loss_of_bandwidth_lapses_no_receipt` then failed with a repeated proposal,
also with a threshold of 10 s. Not repeating a decided proposal fixed that, and stalled `follower_that_lost_power_pairs_with_a_lagging_primary_without_a_fork`.

**Test.** `votes_overtake_the_blobs_of_other_buckets` and the tests after it in the simulator's `slow_rounds`, and [the script](../../tests/known-bugs/3-protocol/slow-uplinks-lapse-receipts.py).

**Reopened.** With the link frames and the receipt rule, the script passed 20 of 20 runs, and then two more in CI. At `62ac228a`, a third run beside the other tests gave one
`lapsed_receipt` verdict. So the rules make the bug rare, and do not remove it. The cause of that lapse was not examined. A receipt can still lapse if both links
become slow just after it is issued. The script is unchanged, and is an expected failure again.
