# The client as one state machine

## Problem

The SDK had three tasks that scanned all pending appends, separate failover rules for appends, reads, fresh reads and subscriptions,
and a timer that listed all providers every 32 s. A session opened 5 connections and cost the ledger 3 to 14 ms. The simulator ran
none of this: its own client retried once a second.

## Decisions

**Bucket state belongs to the handle.** A table of buckets in the core would need opening and closing, at 50,000 handles a second in
the load generator. An operation carries an `Arc` of its bucket's state instead, so the core knows nothing of an idle bucket.

**Several cores, not a pool of verifiers.** One core cannot verify 100,000 appends a second. Passing verification to other threads would
have made its interface asynchronous, so the driver shards buckets over up to four cores, each with its own connections. The cost is
smaller writes per connection. The other design was not built.

**One failover rule.** An operation gets another attempt when all of its attempts have failed or are late. Lateness is measured from the
last progress, which is the completion of work that was queued on the connection before the request, or of its own. Bytes count for
the time that they take at 64 kbit/s, so the minimum rate needs no rule of its own. Later work does not count, so a provider cannot hold one
request back. A cheat can still hold a read for as long as a large response takes at that rate, because its length is not known in advance.

The median latency of the bucket's three primaries replaces the median of all providers in [client-failover.md](client-failover.md).
A cancelled attempt counts as a lower bound of its provider's latency. Otherwise a lone device would never learn that all are slow.

**Two syncs per append.** A receipt and a result are each durable before the caller sees them. Replacing a file took two syncs, so each
value now has two files that are overwritten in place, with one sync. Deferring the receipt would save another, but a crash would then lose it.

## Measurements

The commit before 1671df2 against 1671df2, three alternating runs on 32 cores, with one `Client` on shared connections:

| Load | Before | After |
|---|---|---|
| 60 providers, 100,000 buckets, 50,000 writes/s for 8 s: p50 in ms | 91, 77, 77 | 93, 70, 83 |
| The same: p99 in ms | 191, 131, 129 | 173, 132, 157 |
| The same: server CPU per write in µs | 455, 455, 456 | 447, 445, 452 |
| 3 providers, 4 KiB, 4,096 in flight for 4 s: writes/s | 61,100; 63,200; 60,200 | 57,700; 60,500; 46,900 |
| CPU seconds of the whole machine for both | 694, 672, 676 | 652, 646, 637 |

The machine's virtual CPUs waited 45 s for their host in the last run of the new client, and under 2 s in all others. So one client of
many buckets costs what it did. 15,000 subscribed clients in one process of a debug build took 1.3 GB, including the load generator.

## What failed

**Doubling the timeout at each late attempt.** Two primaries refused a revoked key while the third was silent. The silent one was
tried again between the refusals, for up to 6 s each time, and the refusal did not become final in 15 s. The simulator found it within 400 seeds.
The timeout now doubles once for a hedged attempt, and otherwise only after a stalled transfer.

**An honest provider's answer was rejected** in about one migration seed in 3,000. A released provider deleted its copy between settling
a fresh read and reading its checkpoint. The client was right. The simulated service lacked a check of the bucket's state at that point.

**The lying relay was too weak at first.** Of six rules that were removed in turn, the seeded runs missed two: that both statements reach the
ledger's round, and that three statements show no seal. Each now has a scripted test, with many readers so that every forgery is tried.
