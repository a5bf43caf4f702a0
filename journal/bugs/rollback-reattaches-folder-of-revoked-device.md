# A rollback attaches a folder again that a revocation has left

Status: fixed, with the limits below. Rank 1.

**Found by** an independent model-run test.

**Symptom.** A stolen device accepts the thief's folder before a backup, and `devices revoke --with-enrolled` leaves it. `import --roll-back` attached it again without a message, and the thief read later files there.

**Cause.** Only the revocation compared the vault's attachments with the ledger's acceptances. An import takes the archive's attachments, and `switch --bucket-index` those of the earlier vault.

**Fix.** If the owner has ever revoked a device, both commands leave and name each folder of another user that no current device has accepted, unless every vault that names the new one as its successor
is readable and has the folder. The ledger does not record whether a revocation had `--with-enrolled`, so that comparison keeps the folders of a device that was only retired.

**Cost.** If the replaced vault is lost, the folders that a retired device or release 0.4 has accepted need another `accept`. Reading each replaced vault takes up to 10 s.

**Limits.** The folder is left after the commit, so another device can write to it in between, or until an interrupted command is repeated. A program that calls `import_files` must call `Namespace::leave_reattached_folders` itself.

**Test.** `rollback_and_switch_reattach_no_folder_that_a_revocation_has_left`.
