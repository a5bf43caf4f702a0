# After a rollback, a revoked device keeps an accepted folder

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** After `import --roll-back` and `devices revoke`, the device read a later file in a folder that had been accepted after the export.

**Cause.** The revocation found other users' folders only in the current vault.

**Fix.** It lists the [registered members](../complete-revocation.md#folders-of-other-users) on the ledger. For folders of release 0.4, it also reads the replaced vaults.

**Cost.** [The design](../complete-revocation.md#costs) lists the costs.

**Test.** `devices::members::revocation_covers_a_folder_that_a_rollback_has_dropped`, and `devices::upgrade`.
