# A slow primary off the critical path

## The questions for separate machines

One machine cannot answer these, because its 60 providers share a disk and the ledger's cores:

1. Why does a round that the ledger decides take 190 ms at full size, and 15 ms at low load?
2. With four providers at half speed, do hedges and deferrals bring p99 within four times p50, and does the ledger carry them?
3. Does p99 stay steady with blobs of 4 to 256 KiB, and does a backlog drain after every node has lost power?

The smallest cluster that answers them has the full 60 providers, 5 ledger nodes and 12 generators.
