# With a low `min_free_bytes`, one upload filled `data_directory` and stalled the provider

Status: fixed. Rank 3. Found by an independent model-run test.

**Symptom.** With `min_free_bytes` of 8 MiB and a `data_directory` of 40 MiB, a large upload took the last free byte. The provider stayed behind beside an empty bulk disk.

**Cause.** A round of up to 8 MiB was accepted on a flag of the last check, and decided proposals and fetched ranges on none. Neither a move nor a compaction can free space once a batch is blocked, because both need a durable journal.

**A failed attempt.** Checking the free space more often made the disk show as `full`, but the report's script still failed.

**Fix.** Each proposal and range [must fit](../full-disks.md) with its size. With a bulk disk, `min_free_bytes` is at least 8 MiB, so that blobs move before a range no longer fits.
A directory that is already full to its last byte still needs a few MiB from its operator.

**Cost.** With a bulk disk, `min_free_bytes` is at least 8 MiB. [The design](../full-disks.md#limits) lists the other costs.

**Test.** `room_counts_the_requested_and_the_unsynced_bytes`, `full_provider_stores_no_decided_proposal`, and `tests/known-bugs/fixed/full-data-directory-never-spills.py`.
