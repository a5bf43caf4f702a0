# Members read an edit after a rollback and a move out of their folder

Status: fixed. Rank 1. Found by an independent model-run test.

[edit-of-rolled-back-file-enters-later-share](edit-of-rolled-back-file-enters-later-share.md) has its cause, fix, cost and test.
