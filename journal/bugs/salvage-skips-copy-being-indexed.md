# A salvage skipped a copy that was still being indexed

Status: fixed. Rank 2. Promises: X1, X11.

**Found by** a model-run review of the fix for [damaged-update-truncates-salvage](damaged-update-truncates-salvage.md). It was reproduced with a mock provider only.

**Symptom.** If another copy answered, `export --salvage` succeeded without the one that may be the longest. `import` did not consult it either.

**Cause.** `Copies::find` treated `CatchingUp` like a dead provider.

**Fix.** Both commands exit 4 while a copy gives that answer, unless `--allow-missing` or `--roll-back` gives up missing entries.

**Failed attempts.** None. Waiting was rejected, because the index can take hours.

**Cost.** A lying provider can make the owner pass those options.

**Test.** `copy_that_is_being_indexed_is_skipped_only_if_entries_may_be_lost`, whose first export succeeds without the fix. The import's check has no test.
