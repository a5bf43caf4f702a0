# Uploads to a provider nearly stop after its latency has risen

Status: fixed. Rank 3. Found by an independent model-run test. Release 0.4 has it too.

**Symptom.** One of four providers was delayed by 100 or 200 ms during a load of 4 to 8 MB/s in blobs of up to 200 kB. About 160 appends stayed pending, and drained at about 2 a second. With that delay from the start, the slowest took 0.7 s.

**Cause.** `SendWindow::resize_window` keeps the old round trip as its base, so each acknowledgement shrinks the window, down to 5.6 kB. There the base rises only by a delay that a link of 256 kbit/s does not explain, which is over 175 ms.
A smaller increase counts as a slow link for the rest of the connection. The uploads still make progress, so they stay with that primary.

**Fix.** After 8 parts with a window below 22 kB, the client lets the link drain and sends 1 KiB alone. That probe's delay is the round trip. It raises the target delay to at most 1.5 times as much, because it also
measures a loss or other connections' queues. The interval then grows to 512 parts.

The window's model ran all 1,681 pairs of round trips from 0 to 800 ms, at 500 kB/s and for 60 s after the change:

| Version | Pairs below 70% of the link | The worst | A steady link of 125 kB/s and 100 ms |
|---|--:|--:|--:|
| Without probes | 176 | 3% | 99.8% |
| A probe raises the base delay to at most 200 ms | 76 | 4% | 91% |
| The chosen rule, with an interval of up to 128 parts | 21 | 14% | 92% |
| **The chosen rule** | 21 | 14% | 97% |

The remaining pairs start at 100 ms or more, and end near the old target delay. The window then stays above 22 kB, and grows slowly.

**Cost.** Up to 3% of a slow link, in its first minute.

**Tests.** `window_recovers_after_the_round_trip_grows_slightly`, which was an expected failure, and `window_recovers_after_any_increase_of_a_short_round_trip`.
