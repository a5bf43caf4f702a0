# Peer audits skip the old blobs of a mostly deleted bucket

Status: fixed. Rank 2. Promises: E13, B18.

**Found by** an independent model-run test of [the first fix](peer-audits-skip-mostly-deleted-buckets.md).

**Symptom.** A blob with 37% of the live bytes precedes 400 MiB of deleted ones. It gets 0.5% of the samples.

**Cause.** The scan stopped at the first page with a live byte, which is nearly always at the end of the log.

**Fix.** The scan lists all live blobs, and the samples are drawn from their bytes.

**Failed attempts.** None.

**Cost.** Up to 256 pages of the index per audit of such a bucket. If the log has more pages outside its collapsed runs, each audit covers those after
a random entry, which is not exactly uniform.

**Test.** `peer_audit_finds_a_loss_in_a_bucket_whose_bytes_are_nearly_all_deleted`, which now has a live blob after the deleted ones.
