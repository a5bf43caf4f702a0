# Buckets stall when primaries reach only the ledger's followers

Status: fixed. Rank 3. Promises: W5, B16, R2.

**Found by** an independent model-run test of the providers.

**Symptom.** Providers are partitioned from the ledger's leader alone, and devices write through different primaries. Nothing is
saved during the partition, while all ledger nodes report healthy.

**Cause.** `is_ledger_live` reflects only the feed, which followers serve, but transactions need the leader. `is_round_reserved`
thus skips the reservation, and `select_leader` makes each primary choose itself.

**Fix.** A caller whose call to the leader fails, or has no answer for 1 s, names that node in `unreachable_index`, and a current
follower forwards the transaction. So a node that serves a feed can also commit. Forwarding every transaction was rejected:
callers would stay with a follower, and each hedged call would reach the leader.

**Failed attempts.** None.

**Cost.** Such a caller pays one more hop, and about 1 s once every 30 s while the leader is silent. Providers and clients of
earlier releases do not ask for forwarding. The node protocol has one more request.

**Test.** `a_caller_that_reaches_only_followers_commits`. Without the fix the first transaction times out.
