# Beside a folder that the ledger had lost, `fund` paid and reported only a missing bucket

Status: fixed. Rank 4. Found by an independent model-run test. It was never released.

**Cause.** [The fix for exports](export-after-ledger-loss-omits-folder.md) gave lost buckets to every caller of `list_own_shares`, and the search for missed folders failed on one before the payment was printed.

**Fix.** `OwnShare::is_lost` records the fact. That search skips such a folder, and `fund`, `manager`, `migrate` and `audit` name it with its remedy. The first three still exit 1, because they have left it out.

**Cost.** None.

**Test.** `folder_that_the_ledger_lost_is_exported_and_is_deleted_only_after_its_import`. Only the original script was seen failing.
