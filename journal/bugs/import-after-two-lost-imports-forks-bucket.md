# After the ledger lost two imports, the runbook's import forked a bucket

Status: fixed. Rank 1. Found by an independent model-run test. Release 0.4 has it.

**Symptom.** Two imports went to different providers, and the ledger lost both. The next `import` failed, other devices switched to an empty bucket, and a write that they saved there was gone after the repeated import.

**Cause.** [The earlier fix](import-recreates-lost-bucket.md) created every lost bucket on the archive's primaries. Those are right only for the last one, so the others got a second history.

**Fix.** Each lost bucket is created on the primaries that this device has stored for it. If it lacks one of them, the import creates nothing and fails, unless it has `--roll-back`.

**Cost.** Only a device that has opened every lost bucket can repeat the import without a rollback.

**Test.** `two_imports_that_the_ledger_lost_are_repeated_on_their_own_providers_with_the_current_folder`. Without any fix it failed earlier, at its folder. The original script showed the fork, and passes now.
