# Each unshared folder added 1.2 s to every `sync` of its former member

Status: fixed. Rank 4. Found by an independent model-run test. It was a regression of [the feed's confirmation](feed-that-looks-current-refuses-new-device.md).

**Symptom.** With eight folders that were unshared and still attached, a `sync` without changes took 10 s.

**Cause.** Each primary in turn waited for its feed's next keepalive, up to 200 ms, to learn that it had no further record. It also kept 100 ms between two queries.

**Fix.** It opens a second stream of its feed, whose first message comes at once, and waits only if that has a record. The limit is 50 queries a second, after a burst of 250. With the former rate and a burst of 50, `sync` still took 9.6 s, so it makes about 12 refused requests for each folder.

**Cost.** One more request to the ledger for each query.

**Tests.** `consecutive_refusals_take_two_requests_each_and_wait_for_no_keepalive_or_timer`, in the provider's `feed_confirmation.rs`, counts the requests of 96 confirmations to a mock ledger, on a stopped clock. It failed without the second stream.
`queries_wait_after_their_burst` checks the limit. Neither counts the requests of `sync` itself.
