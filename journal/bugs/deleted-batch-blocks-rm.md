# Deleting more than 16 private blobs blocks `rm` and `gc`

Status: fixed. Rank 3. Promises: F19, D1.

**Found by** an independent model-run test of the clients.

**Symptom.** An application deletes its first 17 blobs. A new device warns of lost file metadata, and refuses to free
space.

**Cause.** A link listed all private blobs of its range, but marked only 16.

**Fix.** A link's range starts above the last blob that it cannot mark.

**Failed attempts.** None.

**Cost.** A new device scans the entries below that range, back to the next link.

**Test.** `deletion::more_deleted_private_blobs_than_a_link_marks_are_no_lost_records`.
