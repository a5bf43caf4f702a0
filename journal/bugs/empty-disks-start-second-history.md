# Empty data directories on all ledger nodes started a second history

Status: fixed. Rank 1. Promises: L4, L2.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** All nodes restarted without their volumes and served a new ledger. Returning volumes then had their logs truncated.

**Cause.** Five empty logs were taken for a new network, and nothing outside the data directory said otherwise.

**Fix.** `ledger init` and `cluster up` create `ledger.bootstrap` beside the configuration, and the node deletes it before it
first votes. Without that file, an empty directory is reported as lost.

**Failed attempts.** None. A file that marks a used node was rejected, since existing installations would lack it.

**Cost.** The configuration's directory must be writable at the first start. Nothing protects a network whose configuration
directories are all restored from before its first start.

**Test.** `ledger_without_its_volumes_starts_no_second_history`. Without the fix the empty node becomes a voter.
