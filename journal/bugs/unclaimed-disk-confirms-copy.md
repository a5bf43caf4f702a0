# A provider confirmed a copy on a disk that it had not claimed

Status: fixed. Rank 3. Promises: M5, O8.

**Found by** an independent model's reading of the migration steps. The whole sequence was not run.

**Symptom.** A provider that runs without its volume confirms a copy. If the volume then returns, the ledger counts a copy that does not exist.

**Cause.** Signatures waited until the ledger had a position of the empty disk, but `Confirm` did not.

**Fix.** `post_migration_steps` waits for that claim before it posts a confirmation.

**Failed attempts.** None.

**Cost.** One heartbeat before a new disk's first confirmation.

**Test.** `confirmation_of_a_copy_claims_an_empty_disk`.
