# A volume rollback hides that the ledger has lost records

Status: open. Rank 1.

**Found by** a review of the limits in [the design](../ledger-accepted-loss.md).

**Symptom.** Nodes 1 and 2 of three commit a transfer. Node 1's volume is rolled back, and node 2 stays down. `ledger resume` exits 0 without the transfer. Node 2 keeps its log and exits when it returns.
If a majority of any configuration is rolled back together with its `network.json`, it starts without a command, and answers until it hears of the later history.

**Attempt.** [The file system's metadata](restored-ledger-disks-lose-records.md) now reveals file copies. A volume snapshot restores the metadata too. A file system without creation times shows no copy either.

**No node can detect the rest.** Take a second run, in which the nodes crash at the instant of the snapshot, and the transfer is never submitted. The running nodes have the same bytes in both runs, so they decide alike.
In the second run they must resume, because the ledger promises to survive a power loss, and the loss of one machine. Providers cannot tell the runs apart either, because a transfer appends no record. Only a counter
outside the volume could, such as a TPM's.

**Test** `tests/known-bugs/1-ledger/volume-rollback-hides-lost-records.py`, an expected failure.
