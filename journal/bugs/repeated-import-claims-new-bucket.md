# A second `import` of an archive reports a new bucket that it did not make, so the documented `delete-bucket` destroys the only one

Status: fixed. Rank 2. Promises: X7, X10, docs/reference/archives.md (Import: "`delete-bucket` then refunds the old bucket").

**Found by** an independent model-run test of backup, restore and upgrade.

**Symptom.** The owner imports an archive, stores more files, and later restores from the same archive again: `OLD=$(status)`, `import`, `delete-bucket $OLD`. The import changes nothing, but exits 0
with "Imported 4 entries, and 0 later ones. ... This profile now uses the new bucket." `$OLD` is still the current bucket, and `delete-bucket` deletes it without a question, with
all files that were stored after the export. Only the absent sentence "It replaces ..." (`replaced_bucket_index` null) shows the difference. A script that is repeated after a failure of its last step does the same.

**Cause.** `Predecessor::is_result_of` in `bucketlog-client/src/archive/import.rs` returns the current bucket, also if devices have written to it since. `import_archive` in `bucketlog/src/commands/import.rs` prints the
same text for that, and `delete_bucket` in `commands/market/delegation.rs` does not distinguish the current bucket from a replaced one. Not run on d96856e.

**Fix.** The import says that it changed nothing (`is_repeated`). `delete-bucket` refuses the current bucket of an owner who has imported or switched, unless `--current` is passed.

**Failed attempts.** None. Making a second bucket instead was rejected, because a retry after a lost reply would pay twice.

**Cost.** A script that deletes such a bucket on purpose needs the option.

**Test.** `repeated_restore_does_not_delete_the_current_bucket` failed without the fix.
