# Rounds on slow links

## Problem

Rounds assumed that a link carries 8 MiB within a retry interval. At 5 Mbit/s, [one upload](bugs/large-round-livelocks-slow-links.md)
livelocked its bucket, and at 16 Mbit/s [eight](bugs/known-overload-lapses-receipts.md) lapsed about a hundred receipts. The proposer
repeated its proposal, the client sent its blobs to both followers, and each follower forwarded them, proposed them and relayed the others'.

## Options

| Option | Outcome |
|---|---|
| A lower `MAX_ROUND_BYTES` | Not built. It invalidates stored proposals, and does not limit many buckets. |
| A budget per shard, with votes as acknowledgements | Not built. 32 shards with one blob each still queue 32 MiB. |
| Acknowledgements on the link, or repeating only statements | Not built. A released peer closes the link on an unknown message, and requests no undecided proposal. |
| Refusing appends while a link has a backlog | Not built. A refusal sends the client to a follower, which forwards the blob over another slow link. |
| Delaying a takeover while the leader's bytes arrive | Not built. A faulty leader could trickle bytes. A primary's own faster link tells whether a takeover would help. |
| One window per link, measured by the socket's writes | Chosen. [The documentation](../crates/bucketlog-protocol/README.md#slow-links-between-primaries) has the rules. No message or voting rule changes. |

Each part was disabled alone in the simulator's `slow_rounds` tests:

| Without | Result |
|---|---|
| The check before a repetition | Six of the seven tests send duplicates. |
| The window's limit | Four fail. 12 MiB at 5 Mbit/s without the ledger take 48 s instead of 31 s. One copy takes 20 s. |
| The link's delay in the timeouts | Two fail. The same upload takes 37 s. |
| The receipt's wait for a vote | A receipt lapses at 240 kbit/s. |
| The exception for a lost proposal's entries | The next proposal, which replaces it on disk, omits entries that may have receipts. |
| The client's restart of timeouts | The later blobs of an upload time out while the earlier ones are saved. |

## What failed

- Before link sockets had `TCP_NOTSENT_LOWAT` and long frames kept a link open, the 12 MiB `put` still failed, after 111 MiB of traffic.
- When a `Forward` could fill the window, a sudden loss of bandwidth still caused repetitions. It now holds about 1 MiB, since votes wait behind it.
- A pause that followed only the measured time was too short when a vote waited in the other direction, or a proxy buffered the proposal.
- Longer timeouts failed 12 of the first 30,000 seeds with slow links, because other waits are multiples of them. An entry became overdue
  after 18 s but expired after 15 s, so a leader could censor it. A relayed read lasted 30 s, and a joining primary repeated `Ready` after 64 s.
  Each now has an upper bound. A leader's term of 1 s had the opposite fault: it ended within one slow round.
- The simulator first counted a bandwidth fault as ended while its messages were still queued. It now waits for them.

Of 100,000 seeds, 45,000 of them with slow links, none failed a safety check. Two failed a progress check, and are fixed:
[14945](bugs/stalled-buckets-fill-shard-queue.md) and [18726](bugs/later-uploads-postpone-failover.md).

## Cost and limits

- After 30 s without uploads, a fast link needs rounds of 1, 2 and 4 MiB before a full one. Throughput on fast links was not measured again.
- A large write is acknowledged a round trip later. A large proposal that a peer discarded is repeated after up to 6 s instead of 0.4 s.
- A late client still sends its blobs to the followers, so slow links carry two to three times the necessary bytes, mostly toward the leader.
- Each link takes one blob whatever its rate, so many peers behind one slow uplink queue 1 MiB each.
- Receipts [still lapsed](bugs/slow-uplinks-lapse-receipts.md) on overloaded slow links, until [votes overtook blobs](link-framing.md).
