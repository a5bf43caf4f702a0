# A budget for buckets that cannot finish a round

## Problem

A proposal stays in its shard's queue until its round ends. [Two full disks](bugs/two-full-disks-block-healthy-buckets.md), or [one and a ledger outage](bugs/stalled-rounds-block-healthy-buckets.md), stalled the first
round of each bucket that got a write. Those rounds filled the queues of healthy providers, and their requests kept the 32 MiB of their connections. An [earlier fix](bugs/stalled-buckets-fill-shard-queue.md) limited only
the further entries of a bucket that had stalled already.

## Options

| Option | Outcome |
|---|---|
| Peers announce a full disk | [Built too](full-disks.md). It misses a peer that lags, recovers, is paused, lies or runs 0.4. |
| A vote for a delete entry no longer clears a peer's silence | Not built. A peer that recovers some buckets votes for blobs in others. |
| A stalled round drops its entries from memory, and reads them for each retry | Not built. The rounds and their repeated proposals would still grow without a bound. |
| Refuse by the peers that stalled rounds await, and nothing else | Not built. A burst fills the queue before any round counts as stalled, and never leaves it. |
| **The same, with a separate budget, and without the requests** | Chosen |

A bucket is stalled after three retries of its round, which take 2.4 s on an idle shard, or after as long without a round. It stays so until that round ends.

- Its queue and candidates count against a budget of twice the shard's limits, which is the most that one burst can admit.
- Once stalled buckets hold 1/256 of the limits, their waiting appends get `NoQuorum`. That frees the connection's budget and the admission slot. The entries stay queued.
- Once they hold a quarter, a blob is refused if its bucket is stalled, or if its quorum needs a peer that has supported nothing in a stalled round. Delete and policy entries pass until they hold the whole limit.

**A wrong guess.** The first version counted only retries and time. Four tests of slow links then failed, because rounds that were still transferring a blob refused their clients. A round is now not stalled while its
proposal is in transit, and a bucket without a round is not while one of its links is congested. That is judged before a retry, which puts the proposal in transit again.

## Limits

- A shard can hold up to 128 MiB more in its queue, and as much in candidates. What exceeds that budget counts against the queue again. It takes several bursts, each with other peers or with contested rounds in a ledger outage.
- A burst still blocks other buckets until its rounds count as stalled. Behind a paused peer that can take until its link closes, after about 8 s.
- A refused writer learns that its entry is saved from its next retry, and gets no receipt unless it had an early one.
- A peer that stalls some buckets costs its other buckets this proposer, if their third primary or the ledger is missing too. Their clients then need another primary.
- Stalled appends still take their client's own `max_pending_bytes` until they time out.
