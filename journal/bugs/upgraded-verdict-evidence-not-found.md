# Explorer evidence links fail for disputes from the first release

Status: fixed. Rank 4. Promises: V2, U1.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** For a dispute opened before the upgrade, `/verdicts` offers a download that answers 404. The owner's evidence file
remains valid.

**Cause.** The first release stored no receipt, so `find_disputed_receipt` returns `None`. The explorer links every verdict
regardless.

**Fix.** The explorer offers a download only if the ledger has the receipt, and otherwise says that the disputer has the file.

**Failed attempts.** None.

**Cost.** None.

**Test.** `verdict_without_a_stored_receipt_has_no_download_link`. The bug's script passed after the fix.
