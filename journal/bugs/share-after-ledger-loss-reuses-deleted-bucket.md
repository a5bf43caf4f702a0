# After an accepted ledger loss, `share` reused the ID of a deleted bucket

Status: fixed. Rank 3. Found by an independent model-run test. Release 0.4 has it.

[share-after-ledger-loss-reuses-folder-with-members](share-after-ledger-loss-reuses-folder-with-members.md) has its cause, fix, cost and test.
