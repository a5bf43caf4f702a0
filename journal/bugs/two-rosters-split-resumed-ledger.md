# Nodes with different genesis files commit two histories

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** After the loss of all disks and a partition, two of five nodes and the other three each confirm a transfer.

**Cause.** A log without a roster took it from the node's own file.

**Fix.** Such a log always has configuration 0, and the acceptance appends any later roster. A leader also appends the roster to a log that release 0.4 has resumed in this way. See [the design](../ledger-accepted-loss.md).

**Cost.** [The design](../ledger-accepted-loss.md#cost) lists the costs.

**Test.** `nodes_with_different_genesis_files_resume_with_one_roster`.
