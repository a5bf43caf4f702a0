# After the ledger lost an import, an export had an outdated shared folder

Status: fixed. Rank 2. Found by an independent model-run test. Release 0.4 has it.

[export-after-ledger-loss-omits-folder](export-after-ledger-loss-omits-folder.md) has its cause, fix, cost and test.
