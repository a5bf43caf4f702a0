# A primary that defers keeps an append that it has refused

Status: fixed. Rank 2. Found by an independent model-run test.

**Symptom.** A provider was slow for 30 s, and was then cut off from its peers for 2 to 3 s. Meanwhile the owner revoked a guest, the guest appended, and the owner granted access again. The append ended as `Refused`,
and was saved after the link had healed. That happened in 4 of 4 runs, and in 1 of 3 after only 5 s of slowness.

**Cause.** A primary that [defers](../stragglers.md) answers `CatchingUp`, but keeps the entry and forwards it. The client takes that answer as proof that the primary has no copy. This is the remainder of
[known-refused-append-is-saved-later](known-refused-append-is-saved-later.md), and deferral makes it reachable after seconds of slowness.

**Options.**

| Option | Outcome |
|---|---|
| The primary drops what it refuses. | Rejected: a later entry of the same batch could then overtake it. |
| The client counts `CatchingUp` as a possible copy. | Rejected: beside a primary that lags for days, no refusal for a full quota would be final. The same guess about `NoQuorum` [blocked `rm`](cut-off-primary-blocks-rm-in-full-bucket.md). |
| An entry that was ever queued gets no final refusal. | Rejected: a follower queues and forwards each entry of a batch that exceeds the quota, so `sync` would not learn of a full vault. |
| **A new refusal, `Queued`, names the providers that may have a copy.** | Chosen. The client waits for a final refusal from each of them. |

**Fix.** `bucket/refusals.rs` answers every request whose entry has been queued. Reading found the same mistake in five more places, which it covers too:

- A primary dropped an entry that it had forwarded, and the client did not know of the recipient's copy.
- An entry with a receipt stayed on disk for a later purchase, and its client got the refusal for the limit.
- A retired primary answered `Moved` for an entry that it would transfer, and the client forgot all copies at a new epoch.
- A fifth request for one entry displaced the first with `Overloaded`.
- An entry that expired in the queue may have been forwarded.

An independent model-run test [showed the first of those](paused-leader-saves-refused-append.md) on real processes.

**Mixed versions.** The device protocol has version 3, and both sides still speak version 2. A device of 0.4 gets only the refusal's cause, as before. So does a gRPC client, with the new field `holders`.
A provider of 0.4 cannot say that it keeps an entry, so the guarantee needs upgraded providers. The browser's relay passes TLS through, and needs no change.

**Cost.** A protocol version. A forwarded entry that is dropped takes one more request to each primary. If a holder does not answer, the append ends as `Unavailable` after 4 s.

**Tests.** `refusal_is_unconfirmed_while_a_straggler_keeps_the_entry` and `refusal_of_a_forwarded_entry_is_final_only_once_each_recipient_has_refused_it` in the simulator.
