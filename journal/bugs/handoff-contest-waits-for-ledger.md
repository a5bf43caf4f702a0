# A change of leader as the ledger fails stalls a bucket

Status: fixed. Rank 3. Promises: B16.

**Found by** `writes_are_saved_with_the_whole_ledger_down`, which failed once on a loaded machine.

**Symptom.** One bucket saves nothing from about 0.2 s after the ledger is killed, although no provider has a fault.

**Cause.** At a window boundary, the new leader proposed while the previous leader's proposal was being synced or sent. That is a trigger of
[known-two-proposals-wait-for-ledger](known-two-proposals-wait-for-ledger.md). Providers also noticed a killed ledger only after 450 ms
of silence. A build that logged each proposal showed 22 contested rounds. In 21, each proposer led its own window, and the proposals were
1 to 216 ms apart. In the other, only one of them had noticed the outage. None came from a takeover.

**Fix.** A failure of the feed's stream makes the ledger late at once, until the next batch. In the first 500 ms of a window, at most a
quarter of it, every proposer reserves its round as in an outage. The end of that hand-off also ends the wait for grants. It is skipped for
overdue work, and if a round trip would outlast it. No message or voting rule changed.

**Failed attempts.** Faster detection alone left 1 stall in 90 runs, from a round that was contested as the ledger died. Reservations on
slow links too made `sudden_loss_of_bandwidth_lapses_no_receipt` send a proposal twice.

**Cost.** Rounds in a hand-off, 0.8% of the default window, take one more round trip. Beside a connected peer that does not answer, they
wait up to 500 ms. A takeover, or clocks that differ at a boundary, can still cause two proposals.

**Test.** `concurrent_writes_at_a_handoff_are_saved_before_the_outage_is_detected`, `withheld_grant_delays_a_write_only_until_the_handoff_ends`
and `ledger_is_late_from_a_stream_failure_until_the_next_batch`. The process test is unchanged. With six copies of its load on two cores,
a bucket stalled in 6 of 120 runs without the fix, and in none of 180 with it.
