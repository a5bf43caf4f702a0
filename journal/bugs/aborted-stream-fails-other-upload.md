# An aborted stream made another device's stream fail

Status: fixed. Rank 3. Found by an independent model-run test. It was a regression of [failed-stream-keeps-bucket-full](failed-stream-keeps-bucket-full.md), and was never released.

**Symptom.** A WebDAV `PUT` was aborted while another device ran `put -` of a file with one common chunk. That command consumed its input, and exited 4.

**Cause.** A failed stream deleted every pack with one of its chunks, whoever had written or reused it. No device knows which packs another device's stream reuses.

**Fix.** It deletes them only if the quota has refused it, or if less room is left than it has used. Selecting only its own packs was rejected, because another stream reuses those once they are indexed.

**Cost.** In a bucket with room, the packs stay until `gc --unfinished`, as in 0.4. In a nearly full one, a stream with a common chunk can still fail.

**Test.** `aborted_stream_keeps_the_packs_of_another_devices_stream`. It failed without the fix. The two tests of the earlier fix now report a nearly full quota, so that they still reach the deletion.
