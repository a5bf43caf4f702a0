# A slow peer blocked the repair of an entry

Status: fixed. Rank 1. Promises: O3.

**Found by** an independent model-run test of the providers. No release had it.

**Symptom.** One peer sent 400 B/s, and the other was down when a provider found a damaged entry. The provider never asked the
second again, failed an audit and was evicted.

**Cause.** A repair asked each source twice and then awaited the slow call for up to an hour. Every later read joined that repair.

**Fix.** While a repair runs, it asks each connected source that has failed again, after 15 s and then up to 5 minutes apart.

**Cost.** Each retry may declare the loss again.

**Test.** `repair_asks_a_returning_peer_while_a_slow_one_still_sends`.
