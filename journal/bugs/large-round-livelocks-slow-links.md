# A large round livelocks a bucket on slow peer links

Status: fixed. Rank 3. Promises: W5, W6, B18.

**Found by** an independent model-run test of the providers.

**Symptom.** A 12 MiB `put` over peer links of 5 Mbit/s exits 4, and later small appends fail too. Honest providers get verdicts,
and unrelated buckets can stall.

**Cause.** `repeat_messages` queues the whole proposal again while it is in transit. `receive_frames` counts only complete frames
as activity, so `keep_alive` closes a link whose frame takes over 7.5 s.

**Fix.** A link stays open while bytes arrive. A proposal fits its links' [send windows](../send-windows.md), and is not repeated while it
is in transit. A saved upload restarts the timeouts of the appends behind it. The `put` then exited 0 after 39 s, with 64 MiB of peer
traffic instead of 309 MiB, and no verdict.

**Failed attempts and cost.** See [send windows](../send-windows.md).

**Test.** `large_upload_uses_most_of_a_slow_link` in the simulator, and `proposal_is_not_repeated_while_a_slow_link_carries_it` with sockets.
