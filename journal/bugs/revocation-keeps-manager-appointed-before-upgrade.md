# A revocation keeps a manager that the device appointed with release 0.4

Status: fixed. Rank 4.

**Found by** an independent model-run test.

**Symptom.** `devices revoke --with-enrolled` exited 0, and the manager stayed.

**Cause.** A delegation without a recorded appointer counted as the owner's.

**Fix.** A device of release 0.4 counts as the appointer of every such manager, except for the payer of the owner's first bucket.

**Cost.** [The design](../complete-revocation.md#costs) lists the costs.

**Test.** `devices::upgrade::grants_of_release_0_4_work_until_a_revocation_removes_those_without_authors`.
