# A failed sync of the index caused a rebuild instead of an exit

Status: fixed. Rank 4. Promises: O6.

**Found by** an independent model-run test of the store.

**Symptom.** After one `EIO` from `fsync`, the provider deleted its intact index and continued.

**Cause.** `convert_error` mapped `EIO`, and every wrapped error, to damage.

**Fix.** Both stay I/O errors. See [read-error-deletes-segment](read-error-deletes-segment.md).

**Test.** `outage_of_all_reads_neither_stops_the_store_nor_discards_the_index` covers the same mapping.
