# A conflict between a user's devices was refused after a move into a shared folder

Status: fixed. Rank 4. Found by an independent model-run test.

[members-read-edit-after-sync-replaces-moved-note](members-read-edit-after-sync-replaces-moved-note.md) has its cause, fix, cost and test.
