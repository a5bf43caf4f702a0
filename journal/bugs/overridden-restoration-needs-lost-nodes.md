# After an overridden restoration, the ledger needs nodes that no longer exist

Status: fixed. Rank 3.

**Found by** an independent model-run test.

**Symptom.** The ledger is unavailable with three of its four nodes running, or the new node never joins.

**Cause.** Heads needed a majority of the highest known configuration, and a lost key kept the new node's index.

**Fix.** Heads use the committed configuration, which also replaces a known one that it has overridden. See [the design](../ledger-accepted-loss.md).

**Cost.** [The design](../ledger-accepted-loss.md#cost) lists the costs.

**Test.** `ledger_that_overrides_a_restoration_needs_only_its_own_nodes`.
