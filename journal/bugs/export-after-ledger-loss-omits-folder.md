# After an accepted ledger loss, an export omitted a shared folder

Status: fixed. Rank 1. Found by an independent model-run test. Release 0.4 has it.

**Symptom.** The ledger resumed from a backup that preceded a `share`. `export` exited 0 without the folder, and replaced an archive that had it. If the ledger had lost an import, the archive had the folder's
replaced bucket, and the runbook's `import` never ended.

**Cause.** `list_own_shares` asked only the ledger, and every caller took a missing bucket for a deleted one. The primaries still serve a bucket whose creation the ledger has lost.

**Fix.** The list also has each bucket that the vault has attached, that the ledger lacks, and whose record this device has stored. An export first refreshes the vault, and fails if an attached folder is neither listed nor deleted.
The import then creates the bucket again, as it already did for a vault.

**Rejected.** Providers could restore the creation, as they restore a migration. The record's proof has no agreement, payer or successor, so the ledger would have to invent those.

**Cost.** An export replays the vault's metadata. It now fails after an import to another network that left out a folder, unless it has `--allow-missing` or that folder is removed, because that state is the same as a loss.

**Tests.** `folder_that_the_ledger_lost_is_exported_and_is_deleted_only_after_its_import` and `two_imports_that_the_ledger_lost_are_repeated_on_their_own_providers_with_the_current_folder`. Both failed without the fix.
