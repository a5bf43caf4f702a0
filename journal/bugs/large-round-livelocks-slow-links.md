# A large round livelocks a bucket on slow peer links

Status: open. Rank 3. Promises: W5, W6, B18.

**Found by** an independent model-run test of the providers.

**Symptom.** A 12 MiB `put` over peer links of 5 Mbit/s exits 4, and later small appends fail too. Honest providers get verdicts,
and unrelated buckets can stall.

**Cause.** `repeat_messages` queues the whole proposal again while it is in transit. `receive_frames` counts only complete frames
as activity, so `keep_alive` closes a link whose frame takes over 7.5 s.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/large-round-livelocks-slow-links.py).
