# The framing of links, and receipts on slow links

## Problem

A link was one queue. At 2 Mbit/s per provider a blob takes about 20 s, votes and co-signatures waited behind it, and [honest providers got verdicts](bugs/slow-uplinks-lapse-receipts.md).
A blob was also copied into a frame for each follower, and twice more when it arrived.

## Options

| Option | Outcome |
|---|---|
| A second connection for blobs | Not built. It doubles the handshakes and packets, and the rollback check would have to cover both. |
| The devices' framing | Not built. It has 8 bytes of request ID per frame, and copies each message into one buffer. |
| Two queues, as [planned](data-plane.md#sockets-and-buffers) | Not built. A window admits up to 3 MiB of small proposals, which take a minute at 50 KB/s, and votes would wait behind those. |
| **Three queues: no entries, up to 16 KiB of them, and chunked messages** | Chosen. [The network interface](../crates/bucketlog-rpc/README.md) has the format. |

A bulk message is encoded with its blobs of 1 KiB or more left empty, and those follow it. So the sender passes each blob to rustls from its own buffer, and the receiver allocates each once.
The plan was to encode a proposal once for both followers. What is left to encode is about 600 bytes, which differ between the followers anyway.
Blobs as slices of one message buffer were rejected, because one queued entry of a `Forward` would keep up to 8 MiB alive.

## What overtaking changes

The protocol already allowed any order, and the simulator reorders packets. These relied on the order of one link:

| Subject | Result |
|---|---|
| A peer's last signed batch | It was already the highest position, and a test now sends a lower one later. |
| Its announced position | Notices keep their order. |
| A link's measured rate | It assumed that messages end in the order of their starts. A note that overtook a blob made the blob's 20 s count as 1 s, so each class has its own sample. |
| A handshake beside the previous link | Messages were dropped if a handshake began between their arrival and their decoding. The link now records a signature as it decodes it. That rule had also missed messages that arrived after the greeting was sent, so a handshake now fails if it has not shown the latest signature of the peer's previous run. |

## Receipts

These are runs of [the bug's script](../tests/known-bugs/fixed/slow-uplinks-lapse-receipts.py) on a loaded machine. A run fails if any provider gets a verdict.

| Variant | Failed runs | Rounds finished, counted at each primary |
|---|--:|--:|
| Before | 3 of 3 | |
| Three queues, and no early receipt if a backlog takes over 5 s | 2 of 15 | 480 to 511 |
| Also: large proposals of finished rounds leave the queue | 3 of 4 | 515 to 572 |
| Instead: no receipt while one more MiB takes over 5 s on both links, or for a candidate that has lost | 0 of 4 | 502 to 545 |
| **Both** | 0 of 20 | 533 to 550 |

The plan expected the second row to close the bug. A trace showed why it does not. A receipt promises inclusion, but its round can be lost even after the first vote. The entry then waits for the winner's blobs, and
its next proposal waits behind proposals of rounds that ended 16 s earlier. One receipt was even sent after the ledger had decided another value. No rule on the backlog at the time of the receipt covers that, so
slow links get no receipts. The write is still saved, and its client verifies the checkpoint. About half as many receipts are sent in this load.

The plan let one fast follower qualify. That follower may have a full disk, so an early receipt needs both links. To stop receipts, both links must be slow, so that one peer cannot suppress them.

## Wrong guesses

- The simulator was expected to reproduce the script. With independent links and with a shared uplink, no receipt was older than 19 s even with one queue, because its fetches need no bandwidth.
  So each rule has a directed test, which fails without it, and the script stays as a test.
- The first directed test passed with one queue: a proposer whose own links are idle finishes the round through the ledger.

## Limits

Those rules still lapsed a receipt in about one run of 15. [receipt-timing.md](receipt-timing.md) has the cause, and the rule that replaced them.
