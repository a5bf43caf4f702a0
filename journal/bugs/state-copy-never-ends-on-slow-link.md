# A ledger state copy restarts indefinitely on a slow link

Status: fixed. Rank 3. Promises: L5.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** A replaced node receives a 7.3 MB snapshot at 1 Mbit/s. The link stays saturated, and the node keeps answering 503.

**Cause.** `send_snapshot` gives each 8 MiB chunk a fixed 30 s regardless of progress, and restarts from the first chunk after a
timeout.

**Fix.** Chunks start at 64 KiB, and grow to what the link carries in 2 s, without the receiver's own time. A
failed chunk is sent up to four times, and the receiver accepts a repetition. An append's timeout grows with its size.

**Failed attempts.** None.

**Cost.** A copy has a few more chunks at its start. The answer to a chunk has one more field.

**Test.** `a_state_copy_ends_over_a_slow_link_whose_connections_fail`. Without the fix the node is not ready after 120 s. The
longer timeout of appends has no test of its own.
