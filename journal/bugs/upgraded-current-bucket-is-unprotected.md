# `delete-bucket` needs no `--current` for a bucket that d96856e imported

Status: fixed. Rank 2. Promises: X10, docs/reference/cli.md ("After an import or a switch, the current bucket needs `--current`"). It is a remaining trigger of `repeated-import-claims-new-bucket`.

**Found by** an independent model-run test of the fixes in c90b38f.

**Symptom.** The owner imports under d96856e, upgrades, stores more files, and repeats the restore: `OLD=$(status)`, `import`, `delete-bucket $OLD`. The import exits 0 with `is_repeated`,
and `delete-bucket` without `--current` deletes the current bucket with all later files. If the first import ran after the upgrade, it is refused.

**Cause.** `delete_bucket` in `bucketlog/src/commands/market/delegation.rs` takes `state.generation == 0` for "never imported". An earlier release's import has no step on the ledger, and the
repeated import returns before `record_lineage`. By the code, a plain `switch` after the upgrade raises the generation, but the changelog asks for it only in the upgrade from the first release. d96856e has no `--current`.

**Fix.** `delete-bucket` asks which bucket is current, unless the ledger already shows that this one is not or that the owner has never imported.

**Failed attempts.** None.

**Cost.** While that is ambiguous, the deletion needs `--current`.

**Test.** `current_bucket_that_an_earlier_release_imported_is_protected` failed without the fix.
