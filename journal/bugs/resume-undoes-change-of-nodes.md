# An accepted ledger loss undoes a change of the nodes, while callers keep it

Status: fixed. Rank 3.

**Found by** an [independent model-run test](../company-and-membership-check.md) of the ledger's membership.

**Symptom.** One of three nodes is replaced. All disks are then lost, except a copy of one from before the change, and `ledger resume --accept-data-loss` succeeds. Raft runs with the
earlier nodes, including the retired key. The new node waits as a non-member, although `ledger members` lists it. With one more of the three listed nodes stopped, the ledger halts.

If the operators then add another node than the lost one, two signed configurations have the same number. A caller that knows the first ignores the second, so its
`ledger members` names a node that takes no part. Writes, migrations and proofs still worked in that run.

If the log predates the replacement of two of the three nodes, `resume` exits 1, because it needs a majority of the earlier nodes, whose keys are deleted. The ledger stays stopped.

**Cause.** The roster and the membership state come from the log. Callers and nodes keep the latest signed chain that they have seen, and nothing makes the log follow it.
A current genesis file hides the bug only if the log has no change at all.

**Fix.** The first attempt still failed the script, because no node remembered the chain. So a caller now reports a later one: a provider within a minute, and `resume` from its profile. A leader that knows a later chain than its state commits `Restore`, which approves the last configuration without consent. The usual steps follow, and the chain takes the place of new signatures.
Only the last configuration's addresses are known, so several lost changes become one joint consensus. The second attempt failed the script too: `resume` returned, and a node was stopped, while the new one was still a learner. It now waits for up to a minute.
Until the change begins, the operators can override it with their own change.

The case without a majority was [fixed later](known-backup-before-replaced-majority-cannot-resume.md).

**Cost.** `resume` waits for up to a minute, and the ledger's log has a new command. [The later design](../ledger-accepted-loss.md#cost) has further costs. That was not measured.

**Test.** [The script](../../tests/known-bugs/fixed/resume-undoes-change-of-nodes.py), which failed before, and `restoration_of_two_lost_changes_*`.
