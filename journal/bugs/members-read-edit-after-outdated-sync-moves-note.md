# Members read an edit after an outdated device had moved its note out

Status: fixed. Rank 1. Found by an independent model-run test.

[members-read-edit-after-sync-replaces-moved-note](members-read-edit-after-sync-replaces-moved-note.md) has its cause, fix, cost and test.
