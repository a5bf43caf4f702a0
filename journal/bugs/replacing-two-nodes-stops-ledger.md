# The runbook's procedure for two new node addresses stops the ledger

Status: fixed. Rank 3. Promises: L3, L5.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** Two of five nodes are stopped for replacement, and the others are restarted in turn to load the new addresses. The
first restart stops the ledger, and all three answer 503.

**Cause.** `Peer::list_all` reads addresses only at startup. With three nodes running, the restarted node's `find_bound` gets
neither a barrier nor a survey.

**Fix.** A ledger node reads `network.json` again each time that it connects to another, so the runbook restarts no node. The
rules for rejoining are unchanged.

**Failed attempts.** None.

**Cost.** Each connection attempt reads the node's configuration files.

**Test.** `two_nodes_move_to_new_addresses_without_a_restart_of_the_others`. Without the fix the moved nodes never catch up. It
replaces the bug's script, which restarted one of three running nodes as the old runbook did, and so expected what L3 excludes.
