# A withdrawn approval in a backup blocks the restoration

Status: fixed. Rank 3.

**Found by** an independent model-run test.

**Symptom.** After an accepted loss, the node of a lost replacement never joins.

**Cause.** The backup revived an approved change whose node never answers, and a restoration waits for any approved change.

**Fix.** An acceptance ends the consents of a change that has not begun. See [the design](../ledger-accepted-loss.md).

**Cost.** [The design](../ledger-accepted-loss.md#cost) lists the costs.

**Test.** `backup_with_a_withdrawn_approval_resumes_with_the_later_nodes`.
