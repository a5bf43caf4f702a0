# An address change reports success, but publishes nothing, after an edit

Status: fixed. Rank 2.

**Found by** an independent model-run test.

**Symptom.** `ledger replace KEY KEY@ADDRESS --wait` exits 0 in configuration 0, and devices keep the old address.

**Cause.** The leader stored its edited file as configuration 0, so the change seemed complete.

**Fix.** From rules 5, an address change is complete only if a configuration has signed that address.

**Cost.** [The design](../ledger-accepted-loss.md#cost) lists the costs.

**Test.** `address_that_was_edited_in_every_file_is_published`.
