# The edit of a note in a replaced directory entered the share of its replacement

Status: fixed. Rank 1. Found by an independent model-run test.

[members-read-edit-after-webdav-save-and-move](members-read-edit-after-webdav-save-and-move.md) has its cause, fix, cost and test.
