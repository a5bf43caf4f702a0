# Uploads to a provider nearly stop after its latency has risen

Status: open. Rank 3. Found by an independent model-run test. Release 0.4 has it too.

**Symptom.** One of four providers was delayed by 100 or 200 ms during a load of 4 to 8 MB/s in blobs of up to 200 kB. About 160 appends stayed pending, and drained at about 2 a second. With that delay from the start, the slowest took 0.7 s.

**Cause.** `SendWindow::resize_window` keeps the old round trip as its base, so each acknowledgement shrinks the window, down to 5.6 kB. There the base rises only by a delay that a link of 256 kbit/s does not explain, which is over 175 ms.
A smaller increase counts as a slow link for the rest of the connection. The uploads still make progress, so they stay with that primary.

**Fix.** None was tried. A probe with a single small part would tell distance from a slow link.

**Test.** `window_recovers_after_the_round_trip_grows_slightly` is an expected failure.
