# A private edit followed a move that a rollback had undone

Status: fixed. Rank 1. Found by an independent model-run test.

[private-edit-follows-failed-move](private-edit-follows-failed-move.md) has its cause, fix, cost and test.
