# A full provider applied no deletions, and did not catch up

Status: fixed, within [limits](../full-disks.md#limits). Rank 3. Found by an independent model-run review, and by a load test in which a provider stayed behind with 884 MB free.

**Symptom.** A provider with a disk of 200 MiB missed the end of six uploads of 40 MiB. After `rm` of four of them it freed nothing, and stayed behind.

**Cause.** It voted for a deletion only in a bucket in which it was current, and fetched nothing below `min_free_bytes`. So one missed blob kept every later deletion from it.

**Fix.** It catches up for as long as it votes, and [uses the deletion reserve](../full-disks.md) for a bucket that has shrunk.

**Cost.** [The design](../full-disks.md#limits) lists the costs. A refused range costs its download of up to 2 MiB.

**Test.** `provider_that_still_votes_for_blobs_also_catches_up` and `full_provider_catches_up_only_if_that_frees_space_and_fits_its_reserve`.
