# A folder that a stolen device has accepted gives the thief later files

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** The device attached the thief's folder at a synchronized path. After the revocation, `sync` uploaded a new file there.

**Cause.** Nothing recorded which device had accepted a folder.

**Fix.** `accept` [records that on the ledger](../complete-revocation.md#managers-and-accepted-folders), and `--with-enrolled` leaves every other folder.

**Cost.** [The design](../complete-revocation.md#costs) lists the costs.

**Test.** `devices::members::revocation_leaves_only_the_folders_that_the_device_has_accepted`.
