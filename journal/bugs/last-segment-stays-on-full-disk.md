# The last segment stayed on the full disk of the index

Status: fixed. Rank 3. Promises: W9.

**Found by** an independent model-run test of the store. Its report and script were lost, so the bug was reconstructed from its name.

**Symptom.** The disk of `data_directory` fills while another has space. Compaction moves every segment off it but the last. If the disk then has
under a quarter of `min_free_bytes`, the provider keeps refusing writes, so that segment never ends.

**Cause.** `select_segment` moved only segments that a later one follows.

**Fix.** It moves the last one too. Compaction already ends a segment before it rewrites it.

**Failed attempts.** None. The name's other reading, that deleted data in the last segment is not freed on a full disk, did not reproduce:
`full_disk_frees_a_deleted_blob_in_the_last_segment` passed without a change.

**Test.** `last_segment_leaves_the_disk_of_the_index_when_it_fills`, which fails without the fix.
