# Migrations and disk recoveries barely advance on a slow link

Status: fixed. Rank 3. Promises: O1, O2, B11, M12.

**Found by** an independent model-run test of the providers.

**Symptom.** A provider copies one bucket at 300 KB/s, or 24 buckets at 10 to 20 Mbit/s. The link is saturated, but almost all
responses are discarded.

**Cause.** `advance_catch_up` requests the same 2 MiB from another source after 1.6 s without cancelling or shrinking the request.
`call_peer` times out after 10 s even while bytes arrive.

The repair of a damaged entry had 2 s, ended with the read that began it, and ran once for each
read. Both ends closed the connection if an HTTP/2 ping waited 5 s behind a response.

**Fix.** The driver counts each connection's bytes, ends a call only if they stop, and reports progress to the shards. A shard asks a second
source only if the first is silent or [much slower](../../crates/bucketlog-protocol/README.md#slow-sources). The caller sends no pings, and its empty calls
keep the source from sending any, also a released one. An entry has one repair, in a task of its own.

**Failed attempts.** None was built. Rejected: waiting for any source that sends bytes, or a fixed minimum rate, lets a Byzantine source hold a
range for an hour. Measured rates mistake a handshake or small responses for a slow link, so sources are compared by the duration of calls.

**Cost.** Below 200 KB/s, each source that has not been measured may send one range in vain. A Byzantine source that sends slowly delays a copy by
10 s instead of 1.6 s, unless a write or read waits for that range. The ledger still aborts a repair at its timeout, which discards the partial
copy and doubles the time.

**Test.** `migration_ends_at_the_rate_of_its_link`, `disk_recovery_ends_at_the_rate_of_its_link` and `source_that_sends_slowly_*` in the simulator.
`empty_disk_recovers_over_a_slow_link`, `repair_over_a_slow_link_outlasts_the_reads_that_need_it` and `link_stays_open_while_a_frame_arrives_and_closes_once_it_is_silent`
on real connections. The original script moved 8 MiB at 300 KB/s in 29 s.
