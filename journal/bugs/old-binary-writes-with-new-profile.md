# The first release does not refuse an upgraded profile

Status: fixed. Rank 4. Promises: U3.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** The first release's `append` on an upgraded profile saves the entry, then exits 3 and blames all three honest
primaries.

**Cause.** `DiskStore` moves values to `KEY.0` and `KEY.1` and deletes `KEY`, which leaves nothing that the old binary rejects. By
reading, `read_value` also ignores receipts that the old binary stores.

**Fix.** `DiskStore` leaves an empty value of format version 2 in `KEY`, which the first release refuses and the second ignores.
A profile of the second release gets it at its next update. If the first release has already stored a value there, that file is
kept and not merged.

**Failed attempts.** None.

**Cost.** One more file per key.

**Test.** `first_release_finds_a_value_of_a_later_format` in `crates/bucketlog-client/tests/sdk/state.rs`.
