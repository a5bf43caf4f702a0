# A local cluster did not start after all its data was deleted

Status: fixed. Rank 3. Promises: docs/reference/cli.md.

**Found by** a run of the earlier scripts of the file bugs.

**Symptom.** After `rm -r DIR/nodes/*/data`, `cluster up` timed out. d96856e started an empty network.

**Cause.** The fix of [empty-disks-start-second-history](empty-disks-start-second-history.md) needs `ledger.bootstrap`,
which only a new `DIR` got.

**Fix.** `cluster up` also creates those files if no ledger node and no provider has a data directory. A node itself
never does.

**Failed attempts.** None.

**Cost.** None.

**Test.** `local_cluster::cluster_may_start_a_new_ledger_only_if_every_data_directory_is_deleted`.
