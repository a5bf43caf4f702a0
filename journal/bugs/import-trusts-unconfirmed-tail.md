# `import` of a salvaged archive replaces a saved write with one that timed out

Status: fixed. Rank 1. Promises: W2, decision 2, docs/reference/archives.md (Import: "a remaining copy has later entries" exits 1).

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** Two primaries fail, an append times out, and `export --salvage` from the third has it as unconfirmed entry 1. The third then fails,
the other two return and save another write as entry 1, and one of them fails again. `import` of the salvaged archive exits 0 without `--roll-back`,
although a reachable primary has the saved write with its co-signed checkpoint. `read 1` now returns the write that timed out, and the saved one is in no current bucket.
It takes only outages. With N unconfirmed entries, up to N saved writes are lost.

**Cause.** `check_unavailable_bucket` in `bucketlog-client/src/archive/import_check.rs` compares only sizes. `archive.checkpoint().size` includes the
unconfirmed entries, and the copy's root is never compared with the archive's. The test of `decision` passes because it takes the maximum with the copy's
round. `compare_bucket` handles this case (`unconfirmed_count == 0`), but only with a majority. d96856e has no unconfirmed entries and no comparison.

**Fix.** [The same check](import-ignores-posted-checkpoint.md) accepts a checkpoint beyond the archive's co-signed one only if it has the archive's root, and an open proposal only if the archive has its writes.

**Failed attempts.** None.

**Cost.** If the ledger has decided the last round and no reachable copy holds it, the import refuses even if the archive does. `--roll-back` proceeds.

**Test.** `unconfirmed_entry_does_not_replace_the_write_that_won_its_round` failed without the fix.
