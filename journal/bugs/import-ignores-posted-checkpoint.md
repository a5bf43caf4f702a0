# `import` discards writes that the ledger and the profile show to be saved, if the only copy has an old disk

Status: fixed. Rank 1. Promises: W2, decision 2, docs/reference/archives.md (Import: "saved entries that none has" exits 1).

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** The owner exports, and then saves three writes with all three primaries. Two primaries stop, and the third starts from a
backup that is no newer than the export. `export --salvage` correctly exits 4: "entries 1 to 3 are saved, but no reachable primary has them".
`import` of the earlier archive, on the same profile and without `--roll-back`, exits 0 with "0 later ones" and no warning, and replaces the bucket.
After the two primaries return with the writes, no device reads them, and the documented `delete-bucket` of the old bucket destroys them.

**Cause.** `check_unavailable_bucket` in `bucketlog-client/src/archive/import_check.rs` looks only at the ledger's `decision`, which a round
with three votes does not set. It calls `read_open_round`, whose `SavedRounds` has the ledger's posted checkpoint, but uses only `has_writes()` of it.
`import_archive` in `bucketlog/src/commands/import.rs` also uses a transient client, so the profile's own checkpoint is not consulted.
d96856e never compared the archive with the bucket.

**Fix.** The import now uses the same evidence of saved rounds as a salvage (`OpenRound::find_conflict`), in place of its own comparison of sizes. The command opens the profile's state, so its checkpoint is part of that evidence.

**Failed attempts.** None.

**Cost.** None in speed. A write that neither the profile, the ledger nor a reachable copy knows of still cannot be detected.

**Test.** `write_that_the_only_copy_has_forgotten_is_not_left_out` failed without the fix.
