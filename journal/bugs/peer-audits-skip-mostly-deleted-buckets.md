# Peer audits skip a bucket whose bytes are nearly all deleted

Status: fixed. Rank 2. Promises: E13, B18.

**Found by** a model-run review of `d96856e`, as a lead.

**Symptom.** A primary drops the only live blob of such a bucket, and no peer audit fails in 90 s.

**Cause.** `draw_live_entry` gave up after 32 positions in deleted bytes. Those stay in the byte range for good, so old buckets got ever fewer
samples.

**Fix.** It then scans from a random entry to the first page of 256 entries with live bytes, and draws one of those.

**Failed attempts.** None.

**Cost.** Up to 256 pages of the index per sample. Those samples were not uniform, which needed [a second fix](peer-audits-skip-blobs-before-deletions.md).

**Test.** `peer_audit_finds_a_loss_in_a_bucket_whose_bytes_are_nearly_all_deleted`.
