# A bucket forked after the ledger had lost only an activation

Status: fixed. Rank 1. Found by an independent model-run test.

[resumption-after-ledger-loss-forks-bucket](resumption-after-ledger-loss-forks-bucket.md) has its cause, fix, cost and test.
