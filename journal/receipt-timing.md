# When a receipt is sent

## Problem

With [receipts that followed the links' rates](link-framing.md#receipts), an honest provider still got [a verdict](bugs/slow-uplinks-lapse-receipts.md) now and then.
A build that logged each proposal, receipt and commit ran the bug's script 30 times, ten at once on a loaded machine. Two runs ended with a `withheld_entry` verdict, and both had the same history:

| Time | Event in the second of them |
|--:|---|
| 0.1 s | The leader proposes 33 KB, and sends the receipt. Its links are unmeasured and nearly idle. |
| 0.6 s | The proposal waits for the uplink, which other buckets' blobs have filled meanwhile. A follower proposes 1 KB, and wins the round. |
| 1.6 to 24 s | The leader proposes the entry three more times. Each proposal is over 16 KiB, so it waits behind blobs, and a follower's small one overtakes it. |
| 39.6 s | The fifth proposal is saved. |

So the priority that lets votes overtake blobs also makes a blob lose its rounds, and nothing that is known at 0.1 s predicts it. A third run came within 9 s of a lapse in
another way: a follower passed on the receipt of a 129 KB proposal, which its proposer had withheld.

The simulator had missed this because its check was wrong. It counted a receipt as honored once its *round* had a checkpoint, also if the proposal had lost.

## Options

| Option | Outcome |
|---|---|
| A lower threshold for unmeasured links | Not built. The links were idle when the receipt was sent. |
| The receipt follows the first vote | Not built. It was the rule behind a backlog, and a round can be lost after its first vote. |
| A proposer that has one vote never yields | Not built. It changes the ballot, and a follower's invalid vote would stall the round. |
| Entries with receipts overtake all blobs | Not built. A bucket's rounds are serial, so such an entry still waits for a winner's blobs. |
| Every receipt is sent with its checkpoint | Not built. No load could lapse one, but a device would hold no promise while two primaries are down, which is when it needs one. |
| **The same, except for a small and uncontested proposal on idle links** | Chosen |

The earlier rules chose between an early receipt and none, so one slow peer could not be allowed to trigger them. The alternative is now a later receipt, so the condition can be as cautious
as it likes, and needs no rate. A receipt precedes its checkpoint only if all of these hold:

- The proposal has at most 16 KiB, so it overtakes every blob. If it loses, it is repeated without further entries, and so stays that small.
- The primary knows no competing proposal or decision.
- Neither link has a backlog of over 32 KiB, and for 30 s no transfer in either direction has taken over 1 s.
- The shard's first votes take under 0.5 s on average, which covers a lack of CPU time.

A healthy round of under 50 ms already delivered its receipt and its checkpoint in one packet, so most devices see no difference. A leader that signs a receipt and withholds the entry
leaves the same evidence as before.

## Measurements

The simulator ran the script's load with 12 seeds for each row, and followed each entry. Its fetches had a quarter of the lowest uplink's rate.

| Uplinks, KB/s | Runs with a lapse: before; now | Oldest unsaved receipt, s: before; now | Writes with a receipt per run: before; now |
|---|--:|--:|--:|
| 1,000 | 0; 0 | 20; 2 | 182 to 309; 576 to 647 |
| 250, as in the script | 3; 0 | 51; 2 | 105 to 150; 196 to 252 |
| 60 | 3; 0 | 110; 20 | 117 to 149; 105 to 149 |
| Two fast, three at 250 and one at 60 | 0; 0 | 6; 2 | 446 to 624; 516 to 696 |

With a backlog of 64 KiB instead of 32, the oldest receipts were 2, 2, 22 and 3 s. That build passed 60 of 60 runs of the script, ten at once on a machine with a load average of 60 or more.

## Limits

- An early receipt still lapses if two primaries fail, or if links that were idle then carry less than the small messages of all buckets. The row with 60 KB/s is near that.
- A write whose last proposal takes over 10 s gets no receipt, because the deadline counts from the proposal. It is saved, and has its checkpoint.
- On distant links, a blob over 16 KiB is acknowledged one round trip between primaries later than before.
