# An interrupted move looked complete

Status: fixed. Rank 2.

**Found by** an independent model-run test, which used the app in Chromium as a new user would.

**Symptom.** After a reload during Move, Storage listed the new providers while the notebooks stayed with the old ones.

**Cause.** The page moves the vault and then each notebook, and `listProviders` describes only the vault.

**Fix.** The browser records the selected providers before the move, and removes the record after it. While it exists, the app says that the move is unfinished, and offers to finish it. It does not resume by itself, which could undo a later move by another device.

Other devices do not have that record. `listProviders` therefore also returns the shared folders that each provider stores, and Storage names them.

**Cost.** `listProviders` makes one more ledger request, and one for each of the user's shared folders.

**Test.** `check_interrupted_move` and `check_providers_of_a_notebook` in `check_notes_interactions.py`. The second failed without the fix. It compares the list with an audit's providers, and does not interrupt a move.
