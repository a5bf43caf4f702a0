# Uploads on slow links

## Problem

`put` failed at 2 Mbit/s, because a transfer was repeated after 180 ms. Timeouts on progress fix that. But the kernel accepts megabytes at once,
which hides progress and makes a note wait behind a photo. `TCP_NOTSENT_LOWAT` is not available on Windows or on a WebSocket, so the provider
acknowledges chunks, and the client limits the unacknowledged bytes to what the link delivers in a target delay.

## Options

`benchmarks/links/cli_links.py`, a `put` of 3 MB, a drop-tail queue of 200 ms. These are single runs of a debug build on a busy machine; the link
limits them. Each cell has BBR, then CUBIC. Times are against plain TLS plus two round trips, and include three round trips of a quota check that
now runs concurrently. `R` is the shortest acknowledgement delay. The last column is a separate `append` process during the upload, at 1 Mbit/s and 100 ms.

| Target delay | 1 Mbit/s, 100 ms | 1 Mbit/s, 600 ms | 20 Mbit/s, 600 ms | `append`, p50 in s |
|---|---|---|---|---|
| 2.25 R, at least R + 150 ms (1671df2) | 1.18 | | 1.64 | 1.27 |
| 1.25 R + 50 ms | 1.01, 1.05 | 1.79, 2.18 | 2.08, 1.89 | 0.83, 0.88 |
| 3 R + 150 ms | 1.03, 1.04 | 1.19, 1.33 | 1.45, 2.10 | 1.1, 1.1 |
| The same, at the highest recent rate (7d7bfb1) | 1.03, 1.06 | 1.23, 1.38 | 1.53, 2.18 | 1.03, 1.01 |
| 3 R at the start and then 1.25 R, at that rate (1db4a37) | 1.06, 1.08 | 1.22, 1.31 | 1.55, 2.31 | 1.17, 0.89 |
| **R times R / 100 ms, from 1.25 R to 6 R, + 50 ms** | 1.06, 1.04 | 1.15, 1.25 | 1.37, 2.06 | 0.74, 0.66 |

The first design looked perfect on a link without congestion control, at 0.98. With real TCP, 11% of its bytes were dropped: `R` included the
time to send 8 KiB, so the window exceeded the queue. The first part now has 1 KiB.

A window on top of TCP is a second congestion controller. On a short path, a tight one costs nothing and leaves the queue to other traffic. On a
long path, each loss delays the acknowledgements by round trips, and the window shrinks just when TCP has. Remembering the highest rate, as BBR
does, did not help. So the window is tight on short paths, and out of TCP's way on long ones.

**Letting a small request wait 1 s longer behind a transfer** (5a52e6b) saved up to two connections per transfer. But behind a proxy with a large
buffer, a note during a download took 1,677 ms instead of 160 ms at the median, because a second connection avoids that buffer. It was removed.

**A minimum window of 8 KiB** overflowed the queue at 256 kbit/s and 50 ms, and the delay after a loss then counted as a longer path. With BBR, `put` sent 1.29
times the bytes. With 5,600 bytes, and an `R` that rises in steps, it sends 1.01.

**Downloads followed a note to its new primary.** Behind large buffers all three connections filled, and a note timed out. Downloads now stay.

## Result

`bucketlog-bench links`, single runs as above, without loss. Each cell has the time and the bytes against the baseline.

| Link | Size | Upload | Download |
|---|---|---|---|
| 256 kbit/s, 50 ms | 24 MB | 1.01, 1.030 | 1.00, 1.003 |
| 256 kbit/s, 600 ms | 24 MB | 1.00, 1.009 | 1.00, 1.003 |
| 1 Mbit/s, 100 ms | 24 MB | 1.00, 1.010 | 1.00, 1.003 |
| 20 Mbit/s, 50 ms | 3 MB | 1.12, 1.008 | 0.96, 1.002 |
| 20 Mbit/s, 50 ms | 24 MB | 1.01, 1.009 | 0.99, 1.002 |
| 20 Mbit/s, 600 ms | 3 MB | 1.03, 1.009 | 0.72, 1.004 |
| 20 Mbit/s, 600 ms | 24 MB | 1.01, 1.008 | 0.91, 1.003 |

At 1 Mbit/s and 100 ms, the slowest of 290 notes during the upload took 764 ms.

## Keeping the connection supplied

With CUBIC at 20 Mbit/s and 600 ms, `put` took 1.8 times the baseline for 3 MB and up to 2.4 for 24 MB. With two packs in flight, the connection idled until the first was saved. The third then left
as one burst, of which half or more was dropped.

| Option | Result |
|---|---|
| Start a pack when the unsent bytes run low | Not built. The pack first needs a fresh policy, and that request waits behind 3.6 s of window in the socket, so the gap stays. |
| **Queue 24 packs, and withdraw the unsent ones if the policy changes** (d0293d9) | 1.02 to 1.08 for 3 MB, and 0.90 to 0.99 for 24 MB |

Late policy requests opened connections to the other primaries, and later packs followed them into a new slow start: 60 MB took 61 s against 41 s. Uploads now stay on one connection, and it takes 33 s against 35 s.
Downloads had the same gap: a minimum of 8 packs in place of 2 took a `get` of 24 MB from 1.14-1.43 to 0.87-1.08.

## A note from a second process

At 1 Mbit/s and 100 ms, a new process needs two round trips for its handshake, one for the checkpoint and one for the append. Each also waits in the upload's queue.

| Change | Result |
|---|---|
| Target delay 1.5 R in place of 1.75 R | `append` p50 0.75 to 0.56 s. **But with BBR, two of five uploads took over twice the baseline.** |
| 1.1 R plus one part, in up to 8 parts (b45bd3f) | p50 0.61 to 0.71 s, and no slow upload. Bytes rose from 1.03 to 1.05. |
| Request a new entry and its length together, and cancel a pack | The cancelled pack still cost 55 KB, or 0.45 s. |
| Ask for lengths first if the log has grown by 64 KiB (197553e) | One round trip, only beside an upload |

BBR paces at the rate that the window allows. With two parts in flight, each acknowledgement then takes 2 R on an empty link, so the window never left its minimum.

`put` of a note also lost two round trips: the note is part of its record, and loading the history requests no second checkpoint.

## What is left

- With BBR at 20 Mbit/s and 600 ms, a `put` of 24 MB sends 1.15 to 1.23 times the bytes. The link drops about 21% of them, against 12% for plain TLS. Only a window below 1.33 R would avoid the losses.
- A note whose handshake loses a packet takes up to 1.6 s.
