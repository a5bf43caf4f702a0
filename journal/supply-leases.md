# Closing the last two ways to fetch during an audit

## Problem

[conclusive-audits.md](conclusive-audits.md) left two wrong answers, each with a test that showed it.

- A supplier measured "recent" from the time at which it stored a round, and supplied a recent entry without reading the caller's claims. After a pause it therefore
  [supplied a claimed entry](bugs/late-supplier-ignores-claim.md).
- Two peers that are cut off from a working ledger supply anything and record it, but [the ledger never read that record](bugs/partitioned-peers-supply-release-challenge.md) for a release challenge.

## Recent entries

Only the chosen option was built.

| Option | Assessment |
|---|---|
| Require that the proposal's signed `time_ms` is recent too | The proposer may be the cheat, so voters would have to bound its time, and the store to keep it with each checkpoint. It adds a clock assumption to the write path. |
| Treat a round as copied after a detected pause | It misses a message that the network delayed. |
| Push each claim to both peers, and renew one lease per provider with its heartbeat | No query precedes a fetch, and the ledger's load is linear in the providers. It needs an index of claims by peer, a cursor and a limit. Build it if the queries below ever matter. |
| **A recent entry needs the caller's lease** | Chosen. The lease existed for recovery periods. One rule replaces two, and the client waits 6 s for a claim instead of 13 s. |

The earlier note rejected this option, because it puts the ledger on the path of a healthy round's catch-up. The cost is smaller than that suggests. A lease lasts 5 s and covers all buckets, so a pair of
providers causes one read-only query per 5 s while it has fetches, plus those that are concurrent with it: about 700 a second for 60 providers if every pair has fetches. A round without a fetch never asks.

It has these costs:

- The first fetch in 5 s waits for one query. During an election or at the start of an outage it can wait 3 s.
- In an outage, a recent entry needs the third primary as a witness, as an old one did: one call per bucket, and no batch. With that primary down too, the bucket has no quorum anyway.
- A caller with over 1,024 claims has no lease, so for up to an hour after a large `account audit` each of its fetches takes a query.

## Release challenges

| Option | Assessment |
|---|---|
| Require a recent heartbeat of one peer | A partition and a fetch fit between two heartbeats, and a heartbeat can be delayed. |
| Never supply an earlier epoch's entries without the ledger | It needs no ledger rule. But a new primary that has not finished its copy would stall the bucket for the whole outage, and a supplier that copied the log does not store where the epoch starts. |
| Report counters per bucket, as to a client | The ledger would need them before and after each challenge, which is two reports per bucket and peer. |
| **A peer reports one interval without any supply in an outage** | Chosen. Such supplies are rare, so the report need not name a bucket, and one resolves up to 256 answers. |

The ends of the interval are values that the peer has read from the ledger: the time after its last supply or its start, and the history size before the report. So a delayed or replayed report stays true, and no provider's
clock is used. The answer's record in the peers' feeds triggers the report, so an idle network sends none.

A report whose interval starts too late repeats the challenge at once, and leaves the other peer's report pending. The first design repeated it only after two such reports. With one peer dead and the other just restarted,
that would have held the release until the dead one was replaced. A lying peer now costs the challenged provider a further answer for each report that precedes the honest one.

Working through this showed a third gap, which no test had: former primaries that were cut off before the activation still take themselves for primaries, and would witness each other's supplies. Nobody asks them. Two of an
epoch's primaries vote for its seal, so one of any supplier and its witnesses has that vote or the seal on disk, and now refuses. A sealed bucket waits for the ledger anyway.
