# After another device's snapshot, an offline start listed no notes

Status: fixed. Rank 2. Promises: R1, B5.

**Found by** an independent model-run test of the clients.

**Symptom.** `list_documents` succeeded with an empty list.

**Cause.** The index pointed to a snapshot whose pages replay had skipped, and the failed load was ignored.

**Fix.** A replay downloads the pages of a new snapshot, and a failed load is an error.

**Failed attempts.** Rejected: keeping the older snapshot in the index, whose tail would grow without bound.

**Cost.** A device with a cache downloads each snapshot that it meets.

**Test.** `queue::offline_start_lists_the_notes_after_each_snapshot_of_another_device`.
