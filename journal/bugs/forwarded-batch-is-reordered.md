# A batch was saved out of order without any fault

Status: fixed. Rank 2.

**Found by** an independent model-run test. Of 40 batches over 16 KiB that went to a primary other than the leader, 9 to 12 had their last entry saved first. Two of 24 imports exited 4 for that reason.

**Cause.** A link sends small messages ahead of bulk ones. A follower forwards once per step, so a short `Forward` overtook the longer one before it.

**Fix.** A `Forward` waits while an earlier one of the other class is still queued for the link, if they have a writer in common. Other writers' entries still overtake a blob.
Moving the short message to the bulk queue would not cover the reverse case, in which a bulk message passes a backlog of small ones.

**Cost.** A `Forward` can wait for an earlier one of the same writer. That was not measured.

**Test.** `forwarded_entries_of_one_writer_keep_their_order_on_a_slow_link` in `bucketlog-sim/tests/simulation/takeovers.rs`.
