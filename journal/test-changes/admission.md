# Changed tests of receipts and admission

No limit, timeout, workload or seed changed. The first two tests asserted rules that [receipt-timing.md](../receipt-timing.md) removes.

| Test | Before | Now, and why |
|---|---|---|
| `receipts_stop_while_both_links_are_slow_and_one_slow_peer_cannot_stop_them` | Two slow links give no receipt, and one slow link gives one. | Deleted. `receipts_come_with_their_checkpoints_during_and_after_a_slow_transfer_in_either_direction` requires a receipt beside a slow link, and that it is not early. |
| `late_first_vote_yields_no_receipt_once_another_value_is_decided`, now `proposal_that_has_lost_before_its_sync_yields_no_receipt` | A false decision precedes the first vote. | No receipt is sent at the first vote any more, and the false decision did not stop that round from being saved. The decision now precedes the only time at which an early receipt is sent. |
| `early_receipts_need_a_backlog_that_the_link_carries_in_time`, now `link_is_congested_with_a_backlog_and_after_a_slow_transfer` | A backlog of 40 to 512 KiB, by the rate. | 64 KiB, and no recent slow transfer. |
