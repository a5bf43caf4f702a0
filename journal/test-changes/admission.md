# Changed tests of receipts and admission

The first two tests asserted rules that [receipt-timing.md](../receipt-timing.md) removes.

| Test | Before | Now, and why |
|---|---|---|
| `receipts_stop_while_both_links_are_slow_and_one_slow_peer_cannot_stop_them` | Two slow links give no receipt, and one slow link gives one. | Deleted. `receipts_come_with_their_checkpoints_during_and_after_a_slow_transfer_in_either_direction` requires a receipt beside a slow link, and that it is not early. |
| `late_first_vote_yields_no_receipt_once_another_value_is_decided`, now `proposal_that_has_lost_before_its_sync_yields_no_receipt` | A false decision precedes the first vote. | No receipt is sent at the first vote any more, and the false decision did not stop that round from being saved. The decision now precedes the only time at which an early receipt is sent. |
| `early_receipts_need_a_backlog_that_the_link_carries_in_time`, now `link_is_congested_with_a_backlog_and_after_a_slow_transfer` | A backlog of 40 to 512 KiB, by the rate. | 32 KiB, and no recent slow transfer. |
| `entries_that_lose_their_rounds_on_shared_uplinks_lapse_no_receipt` | No receipt is 15 s old, in three runs. | An unrelated change made the run at 60 KB/s reach 16 s. Halving the backlog for early receipts fixed that. Its limit was also raised to 30 s, which the independent check rejected, so it is 15 s again. The two other runs have 10 s. A fourth has the worst of 12 seeds at 60 KB/s, which reached 20 s, and the deadline as its limit. |

The [admission controller](../admission-controller.md) took over the tests of the limiters that it replaces.

| Test | Before | Now, and why |
|---|---|---|
| Six tests of `service/overload.rs` | They used the provider's limiter. | They are in the controller's tests, with the same loads and limits. |
| `only_the_refusal_of_a_light_stream_restricts_new_devices`, and the two tests of the read quota | A bulk writer restricts no device, and one address's reads refuse no other's. | `refusal_of_a_light_stream_restricts_new_devices_although_steps_are_short`, `bulk_writer_restricts_reads_to_their_share_and_keeps_no_device_or_light_reader_out` and `reads_of_an_idle_provider_have_no_limit` |
| `backlog_of_one_source_neither_refuses_nor_delays_another` | It covered the read queue's order and its limit. | It keeps the order, and `disk_reads_of_one_source_follow_the_disk_and_do_not_refuse_another` has the limit. |
| `excess_devices_are_refused_and_the_others_fill_the_capacity` | On distant links, its model charged an append's CPU time 200 ms after its arrival. It failed once the controller followed steps, with 80% against 95%. | The model charges it on arrival, as a worker does, and the delay follows. The 95% stay, and the queue's limit is lower. The old model is a device that is 250 ms away, whose cost [is recorded](../admission-controller.md#limits). |
| `every_device_of_a_reconnection_burst_is_served` | The listener paced the handshakes. | Its handler has a controller with the same rate. |
