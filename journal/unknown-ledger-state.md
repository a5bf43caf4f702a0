# A primary that lacks the ledger's latest records

## Problem

Whether an entry is valid depends on the log, and on two things that only the ledger's feed supplies: the owner's devices and the paid limits. A primary judged by
whatever it had. Five bugs followed, each reproduced on real processes: [a false refusal](bugs/joining-primaries-refuse-owners-device.md),
[two](bugs/joining-primaries-drop-devices-receipt.md) [dropped receipts](bugs/rejoining-primary-drops-devices-receipt.md), [a stalled bucket](bugs/new-device-stalls-bucket-without-ledger.md)
and [a refused purchase](bugs/cut-off-primaries-refuse-paid-write.md).

## Decision

Only the log, or an active primary's current feed, justifies a final refusal or a dropped entry. `bucket/authorization.rs` has that rule.

- An entry is *unknown* if it would be valid as a device's, and its writer is neither a listed nor a revoked device, while the primary is not active or its feed is late.
  Its client gets `CatchingUp`. So does a provider that forwards an entry beyond the last known limits.
- An unknown entry with a receipt stays on disk. An active primary does not propose it, and judges it again when the feed is current. Any other provider transfers it.
- A proposal that two primaries support, or that the ledger has decided, is not checked against the devices and the limits again, because one of the two is honest.
  Everything that the log determines is still checked. The voting rules are unchanged.
- A read by such a key waits up to 3 s for a connected feed, and otherwise gets `CatchingUp`.

The simulator now reports a feed that lags by 450 ms, and every seed asserts that no blob of a current device is refused as unauthorized.

## Options that lost

| Option | Why |
|---|---|
| Keep the last list of devices when a provider rejoins. | It would serve reads to a device that was revoked in between. |
| Send the list to a migration's target from its opening on. | It covers joining primaries only, and a pruned feed would need it twice. |
| Take the agreement that follows an activation as the sign that the list has arrived. | A bucket need not have an agreement. The primary instead waits for the end of the step that has the activation, and marks the feed as behind before it applies a partial batch. |
| Answer a client's entry beyond the limits with `CatchingUp` too. | This was built, and undone: in a ledger outage, `sync` and `rm` no longer learned that a vault was full. [The false refusal](bugs/cut-off-primaries-refuse-paid-write.md) is the lesser bug. The client now asks the ledger. |
| Refuse a read with `CatchingUp` at once. | This was built first. A feed counts as behind for its first 450 ms, so four tests of a provider that had just started got no final refusal. |

## Cost

While a bucket's primaries have no ledger, a stranger and a revoked guest get a timeout, exit code 4, in place of a refusal. A healthy write does no further work.

A feed that lacks the latest records can still look current, so a refusal now [waits for the ledger's confirmation](bugs/feed-that-looks-current-refuses-new-device.md).
