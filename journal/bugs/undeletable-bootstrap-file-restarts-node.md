# A ledger node that could not delete ledger.bootstrap restarted in a loop

Status: fixed. Rank 3. Promises: L5.

**Found by** a review of the fix for [a second history](empty-disks-start-second-history.md).

**Symptom.** With a read-only configuration directory, a new node reopened its storage every second, and `/health` did not name
the file. The packaged systemd unit is not affected, because its `ReadWritePaths` holds the configuration.

**Cause.** `catch_up` treated the failed deletion as a storage failure.

**Fix.** The node keeps running without being a voter, names the file and the step in `/health` and its log, and votes once the
file is gone. Voting beside the file would let empty disks start a second history.

**Failed attempts.** None.

**Cost.** With a read-only configuration directory, an operator deletes the file after the node's first start.

**Test.** `a_node_that_cannot_delete_its_bootstrap_file_names_it_and_resumes_once_it_is_gone`. Without the fix `/health` never
names the file.
