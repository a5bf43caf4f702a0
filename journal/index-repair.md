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

## What remains

A lost file still causes a full rebuild. So does a damaged pack or latest checkpoint in the journal, because only a rebuild can take a log back to an earlier state.
