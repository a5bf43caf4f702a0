# Changed tests of links

[The framing](../link-framing.md) and [the connections](../connections.md) replace the code that these tested. No limit, timeout or seed changed.

| Test | Now, and why |
|---|---|
| `each_shard_gets_its_messages_in_order`, `header_of_another_bucket_ends_the_link` | Deleted. A message has no bucket header any more. It is decoded first, and routed by its own bucket. |
| `truncated_or_overlong_frame_is_refused` | `frames_beyond_the_limits_are_errors` and `malformed_frame_or_notice_closes_the_link`. A frame has one message. |
| `frame_that_a_handshake_has_overtaken_is_dropped` | `handshake_that_has_not_shown_the_latest_signature_of_an_earlier_run_opens_no_link`, on a real provider. No frame waits between its arrival and the record of its signatures. |
| The outbox's `long_list_is_divided_into_frames_in_order`, `lazy_message_travels_in_order_with_next_urgent_one`, `separate_frame_takes_no_message` | `messages_survive_any_batch_and_read_length` checks the order and the bounds of messages and notices. The delay has since [moved into the protocol](protocol.md). |
| `full_outbox_drops_messages_until_it_drains` | `full_queue_drops_only_its_own_class_until_it_drains` |
| `frames_keep_their_bounds_across_records_and_reads` | `socket_keeps_the_bytes_after_the_greeting_and_those_before_the_end`, with 20 MiB instead of 5. The framing has its own test. |
| `https_proxy_is_used_only_with_a_trusted_certificate` | It echoes the same lengths through the non-blocking socket. |
| `link_stays_open_while_a_frame_arrives` | It sends the frame byte by byte instead of through a throttle, and also requires that a silent link closes. |
| The script `slow-uplinks-lapse-receipts` | It must pass, and fails on any verdict. It had ignored `withheld_entry`. |

## Independent check

A model that wrote none of these changes compared each with its predecessor by reading. It ran no mutations.

| Test | Verdict |
|---|---|
| The two deleted tests | The header that they tested is gone. The order within a link is still asserted. |
| Malformed frames, and the overtaken frame | As strict, and now also on a real provider. |
| Order, bounds and the proxy | As strict, with the same or larger lengths. |
| The full queue | Slightly weaker: it checks the limit to within 1 MiB, where it checked the exact number of messages. It adds each class. |
| The link while a frame arrives | Stricter: it needs 8 notices, and allows a silent link at most 7. |
| The script | Stricter: any verdict fails it. |
