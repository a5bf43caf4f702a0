# A leader with slow links kept both followers from saving an upload

Status: fixed. Rank 3. Promises: W5, B18.

**Found by** an independent model-run test of the providers.

**Symptom.** With 200 kbit/s on the leader's links alone, an `append` of 1 MiB exited 4 after 29 s.

**Cause.** Forwarding the blob filled each follower's [send window](../send-windows.md) to the leader. That held back its proposal, and only a proposal marks a peer as slow.

**Fix.** After 2 s without a round, or the takeover timeout if that is longer, the window with the most space limits a proposal, if the ledger is up. The same
`append` then took 3.1 s.

**Failed attempts.** At first that could be the window of a peer that [does not vote](window-timeout-lapses-receipts.md).

**Cost.** When all links are slow, the ledger may decide more rounds.

**Test.** `leader_with_slow_links_does_not_delay_a_takeover`.
