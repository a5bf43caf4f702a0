# An oversized chunk restarts a ledger state copy

Status: fixed. Rank 3. Promises: L5.

**Found by** a rerun of the script of [state-copy-never-ends-on-slow-link](state-copy-never-ends-on-slow-link.md).

**Symptom.** At 1 Mbit/s, a replaced node receives twice the state's size and is still not ready. That happened in 2 of 32 runs, and
11 others received at least 1 MB too much.

**Cause.** `send_chunk` subtracted the peer's round trip from a chunk's duration. On a saturated link, that round trip is mostly the wait
behind the chunks, so the difference approached zero and the next chunks grew by up to 8 times. A logged chunk of 935 KB outlasted the
connection's keepalive, and was sent again. Four such failures restart the copy. The two failed runs had no chunk log, and no election.

**Fix.** The round trip counts toward a chunk's 2 s.

**Failed attempts.** None.

**Cost.** Chunks are smaller by one round trip's bytes. A new leader still restarts a copy.

**Test.** `upload_time_includes_the_queueing_that_delays_reports`. The script then passed 24 of 24 runs, without a failed chunk.
