# The order of a batch

## Problem

The SDK promises that a batch is saved in order unless a primary fails, refuses or misbehaves. An import relies on that, and once failed
with `ImportReordered` on healthy providers. It was then made to wait for a fresh head of its new bucket, which hid one cause from one caller.

## Causes

Each now has a test that fails without its change. Only the first had been suspected.

| Cause | Change |
|---|---|
| A shard refused the entries that arrived before the feed announced their bucket. The service repeated them afterwards, in any order, behind later ones. | A connection checks that the store has the bucket, and otherwise holds that bucket's appends in one queue. |
| A leader that learned of the bucket last discarded the first forwarded entries, and accepted the next ones. | Before a bucket's first round, a primary forwards once. It then waits for that round, or takes over. |
| A small entry waited in the client behind its batch's upload, and counted as late after 0.5 s. It went to another primary, or timed out after 15 s. | An entry has at least the progress and the timeout of its predecessor. |

Holding the entries in the shard was not built. The service must also know of the wait, because anybody can name an unknown bucket, and
such an append must not count toward the provider's limit.
