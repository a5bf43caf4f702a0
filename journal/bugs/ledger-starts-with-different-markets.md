# Ledger nodes with different `market` objects start a network

Status: fixed. Rank 4. Found by a model-run trial of the documents.

**Symptom.** Three nodes with different allocations start without a warning, and the first leader's become permanent.

**Cause.** The network ID covers only the nodes' keys, and nothing compared the rest of the genesis files.

**Fix.** Each report has a hash of the object. While every log is empty, a survey waits until the hashes are equal, and names the nodes that differ.

**Cost.** 8 bytes in each report.

**Test.** `a_new_network_starts_only_with_equal_market_parameters`.
