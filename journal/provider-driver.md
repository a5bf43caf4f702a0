# Driving the shards

## Step pacing

**Problem.** A step pays for one signature, one sync and one write per peer, however few inputs it has. Waiting makes
steps larger, but must not delay an idle provider.

| Option | Result |
|---|---|
| A token bucket of steps, or a threshold on the input rate | Rejected on paper: one client that waits for each write also produces a high rate, and would be slowed for no gain. |
| An interval of 0.25 ms per unsaved entry, from 1 ms up to `max_step_interval` | Chosen, in `shard/pacing.rs`. |

The one measurement so far **does not establish a gain**. It ran on 32 shared cores at a load average of 74 to 100:
`bucketlog-bench run --providers 6 --buckets 5000 --rate 4000 --duration 4s --warm-up 1s`, alternating the setting.

| `max_step_interval` | Server CPU per write, µs | p50, ms | p99, ms |
|---|---|---|---|
| 0 | 652; 1,125; 709 | 205; 33; 168 | 513; 110; 444 |
| 4 ms | 611; 1,174; 615 | 123; 41; 132 | 256; 536; 288 |

The other load dominates: when the scheduler delays a provider, its steps grow anyway and CPU per write nearly halves.
That suggests that larger steps pay. Repeat this on an idle machine. The rule also sees only entries that this shard
queues, so a provider that only follows is never paced.

## Links

One bidirectional stream per pair. If only the lower ID dialed, a restarted provider would wait for its peers' retry
timers before its rollback check could finish. So both sides dial. A link from a new boot replaces the old one, and of
two from the same boot both sides keep the one that the lower ID dialed.

A shard encodes messages straight into the link's next frame. Messages that are not urgent share one timer per shard,
and their flush is skipped if an urgent message has carried them first.

## Lost state

The provider restarts in-process: it drops every task and connection, reopens the store, and registers the next
incarnation. It also rewinds the feed to index 0 and deletes the stored provider records, because damage in the middle
of the journal can lose a bucket or decision that the cursor has already passed. The cost is one replay of the feed.

The first heartbeat waits for the ledger's rollback check. Otherwise an old disk that keeps growing would overwrite the
position that reveals it.

## What failed

The first run of the fault tests stalled in the two tests that needed the feed more than 1.5 s after the start. The
provider was the first suspect, but a one-node ledger never renewed its quorum time and refused every feed. The ledger
was fixed, and the tests passed unchanged.
