# A slow link to the ledger got an honest provider slashed and evicted

Status: fixed. Rank 1. Promises: E8.

**Found by** an independent model-run test of the ledger's rules.

**Symptom.** At 64 kbit/s, one audit ended in a slash.

**Cause.** Each answer was sent to further ledger nodes after 200 ms and abandoned after 10 s, so no copy arrived. The
missed deadline then counted as proof of loss.

**Fix.** At most 128 KiB of answers, or one larger answer, are in flight, and both delays grow by 1 s per KiB. A late
answer costs nothing: see [the disk stall](disk-stall-evicts-honest-provider.md).

**Failed attempts.** Rejected: one answer at a time would limit a repair's release challenges to one per round trip.

**Cost.** An answer that is sent to a paused leader waits for the connection's keepalive, up to 8 s.

**Test.** `slow_upload_is_sent_to_one_node_only`, and `late_answers_leave_the_evidence_and_cost_nothing`, which found a
slash without the fix.
