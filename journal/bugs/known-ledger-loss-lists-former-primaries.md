# After an accepted ledger loss, a new device cannot find a migrated bucket

Status: open. Rank 3. Found by an independent model-run test.

**Class** stall.

**Trigger** Ordinary faults. The ledger loses a migration, and no provider has its proof. The script deletes `lookups/`, which the documentation allows "without loss".

**Got** `init --recover` exits 0 with a warning. `get` exits 4 for the observed 70 s, because the ledger lists the former primaries. The device that saw the migration keeps writing.

**Expected** Providers restore the migration. Otherwise the loss of that device makes the data unreachable.

**Cause** `restore_epochs` (bucketlog-provider/src/ledger/restoration.rs) needs the ledger's proof from `lookups/`, which is filled only from the ledger, and after the activation.

**Same mistake** None found.

**Repeats** 2 of 2. The control passes.

**Test** `tests/known-bugs/3-ledger/known-ledger-loss-lists-former-primaries.py`, an expected failure.
