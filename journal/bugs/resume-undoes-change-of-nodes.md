# An accepted ledger loss undoes a change of the nodes, while callers keep it

Status: open. Rank 3.

**Found by** an [independent model-run test](../company-and-membership-check.md) of the ledger's membership.

**Symptom.** One of three nodes is replaced. All disks are then lost, except a copy of one from before the change, and `ledger resume --accept-data-loss` succeeds. Raft runs with the
earlier nodes, including the retired key. The new node waits as a non-member, although `ledger members` lists it. With one more of the three listed nodes stopped, the ledger halts.

If the operators then add another node than the lost one, two signed configurations have the same number. A caller that knows the first ignores the second, so its
`ledger members` names a node that takes no part. Writes, migrations and proofs still worked in that run.

If the log predates the replacement of two of the three nodes, `resume` exits 1, because it needs a majority of the earlier nodes, whose keys are deleted. The ledger stays stopped.

**Cause.** The roster and the membership state come from the log. Callers and nodes keep the latest signed chain that they have seen, and nothing makes the log follow it.
A current genesis file hides the bug only if the log has no change at all.

**Fix.** None yet. A leader that knows a later chain than its state would have to adopt each signed link as a change, without consent, and refuse other changes until then.
That needs a new command and a case in the rejoin model. Repeating the lost change repaired each run in which it was tried. The case without a majority resumed once every node had the current genesis file, but that log had no change at all.

**Test.** [An expected failure](../../tests/known-bugs/3-protocol/resume-undoes-change-of-nodes.py). Its control repeats the change.
