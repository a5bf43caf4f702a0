# Ledger: elections across continents

## Problem

With nodes 200 to 320 ms apart there was no stable leader. openraft uses `election_timeout_max`, then 300 ms, as the lease in which a leader must hear from a
majority to accept a write. It dates an answer by its request and sends one heartbeat at a time, so answers are up to two round trips old. An
election also needs two round trips, and was restarted after 150 to 300 ms.

## Options

The first three were rejected on paper.

| Option | Result |
|---|---|
| A setting | The default would still fail. |
| Fixed timeouts of about 1 s, as in etcd | Doubles or triples the 0.55 s that writes of degraded buckets wait for an election in one region. |
| Measure, and restart Raft with other timeouts | A restart replays the log, and overload looks like distance, so every node would restart under overload. |
| **A long lease in openraft, and the node's own election timer** | Chosen: unchanged timeouts when round trips are short. |

openraft has no call that ends a follower's lease, but `handle_transfer_leader` with no target does exactly that. No read relies on a lease.

The round trip is the lowest of the last three measurements, because the first includes a handshake, and one stall should not delay a failover.

## Slow disks

With every sync taking 1 s, a leader stayed, but after it was paused none was elected in 120 s: a candidate and its voters each sync, and the next
election began first. The timeout now doubles with each term that has no leader. Failed pre-votes change no term, so an outage does not
delay the election that ends it. A request of the leader that waits for this node's own disk counts as contact.
