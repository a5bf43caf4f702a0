# A paused leader saved an append that had ended with a final refusal

Status: fixed. Rank 2. Found by an independent model-run test.

**Symptom.** Four devices raced for the last of a quota while one primary was paused. Three exited 1. The owner ran `rm`, the primary resumed, and all three blobs were saved. That took 8 to 22 trials, in 4 of 4 runs.

**Cause.** A follower had forwarded the entries to the paused leader, and then dropped and refused them. The clients had never reached that leader, and so did not know of its copies.

**Fix.** The follower answers with [`Queued`](deferring-primary-saves-refused-append.md), which names the leader. That left one case, by reading: the leader refuses the client while the `Forward` is still on a stalled link,
and admits it after the `rm`. So the follower also counts as a holder until the leader has answered a `ConfirmForwards`, which follows the `Forward` on that link. `dropped_forwards.rs` has those entries.

The first version of that hid the refusal behind `Queued`. An adversary that confirmed nothing then made both honest primaries hide it for 30 s, in 10 of 399 seeds with `--devices`. So `Queued` now has the refusal as its cause.

| Rejected, by reasoning | Why |
|---|---|
| The recipient remembers what it has refused, and ignores it in a `Forward`. | A retry after a grant would be ignored too, and a later entry of its batch would overtake it. |
| A `Forward` states its sender's policy version. | A deletion or a purchase admits the entry as well. |

**Cost.** Two further messages in version 3 of the link protocol. A provider of 0.4 gets neither, so a refusal of an entry that was forwarded to one is unconfirmed for 30 s.

**Limits.** The follower keeps this record for 30 s, in memory. A link that stalls is closed after 7.5 s.

**Tests.** `refusal_of_a_forwarded_entry_is_final_only_once_each_recipient_has_refused_it` and `refusal_is_unconfirmed_while_a_forward_of_its_entry_is_in_transit` in the simulator.
