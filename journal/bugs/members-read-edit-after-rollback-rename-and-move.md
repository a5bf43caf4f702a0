# Members read an edit after a rollback, a rename and a move out of their folder

Status: fixed. Rank 1. Found by an independent model-run test.

[members-read-offline-edit-after-rollback-and-move](members-read-offline-edit-after-rollback-and-move.md) has its cause, fix, cost and test.
