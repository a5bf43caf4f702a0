# Repairing the index while serving

## Problem

One flipped bit in the index stopped a provider until it had read its whole journal, an estimated 18 hours at 45 TB.

## Options

| Option | Result |
|---|---|
| Rebuild the damaged key range from the journal | A bucket's records are spread over the whole journal, and only the lost rows say where. It still reads all of it. |
| Link each update to its predecessor, and walk the bucket's chain | Packs, runs and version 1 all break the chain, and a block of entry IDs belongs to no range of it. |
| Copy the affected buckets from the peers | Counts as a loss, although none of their data is lost. |
| A second copy of the index | Doubles its writes. |
| **XOR parity for each table** | Chosen. Tables never change, so it costs one read from the page cache and 3% more space. |

Only the last was built. It knows nothing about keys, so it also covers filters, block indexes and the manifest. A repair reads one table of at most 64 MB.

The first test flipped one bit after another and failed: damage in a block that nobody reads stays, and a second page in its group is then beyond repair. The scrub now
checks the parity.

## On running providers

During `bucketlog-bench run --providers 3 --ledger-nodes 1 --buckets 5000 --rate 4000 --read-fraction 0.3 --duration 40s` at `89434b2`, one bit
was flipped in each of a provider's two tables. A read met one of them within 6 s, and `bucketlog_repaired_index_pages_total` rose to 1. Nothing read the
other page in the 15 s that were watched. `/health` stayed 200, the incarnation stayed 1, and the provider kept committing 2,800 entries/s. None of 112,382
writes and 48,225 reads failed, and all 5,000 buckets read back from all three primaries.

## What remains

A lost file still causes a full rebuild. So does damage of more than one bit to a pack or latest checkpoint in the journal, because only a rebuild can take a log back to an earlier state.
