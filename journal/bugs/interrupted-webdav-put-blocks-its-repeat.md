# An interrupted WebDAV `PUT` kept its repeat from fitting

Status: fixed. Rank 4. Found by an independent model-run test.

**Symptom.** In a bucket of 64 MiB, a `PUT` of 48 MiB is interrupted after 24 MiB. Its repeat got 507.

**Cause.** [A failed stream](failed-stream-keeps-bucket-full.md) kept its packs if as much was free as it had uploaded. The repeat checks the free space for its whole length.

**Fix.** It also deletes them if less than its `expected_bytes` is free.

**Cost.** That repeat uploads everything again. After an outage or a kill the packs still stay, and need `gc --unfinished` if the repeat does not fit beside them.

**Test.** `collection::failed_stream_leaves_room_for_its_expected_length`. It failed without the fix.
