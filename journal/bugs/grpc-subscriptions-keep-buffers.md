# Each idle gRPC stream kept its largest response in memory

Status: fixed. Rank 1. Promises: I3.

**Found by** an independent model-run test of the provider service.

**Symptom.** 500 idle subscriptions held 1.2 GiB that no limit counted.

**Cause.** tonic encodes a stream into one `BytesMut` and splits frames off it. The remainder shares the allocation, and lives as
long as the call.

**Fix.** `encode_stream` gives each message its own buffer, for `Subscribe`, `Append` and the ledger's `Follow`. The same
subscriptions now hold 24 MiB.

**Failed attempts.** None. Counting the retained buffer was rejected, because a few idle subscriptions would then use up a
connection's responses.

**Cost.** Messages that are ready together no longer share an HTTP/2 frame. Not timed.

**Test.** `idle_response_stream_keeps_no_buffer_of_a_sent_message`. It fails with tonic's encoder in place of the new one.
