# An import during a revocation keeps the thief's manager

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** A revocation between an import's copy of the delegation and its commit left the thief as the new bucket's manager.

**Cause.** The commit copied the appointer only between equal delegations.

**Fix.** The [appointments](../complete-revocation.md#managers-and-accepted-folders) are per owner. The revocation covers an unfinished import too, and the import reads the source again after its copy.

**Cost.** [The design](../complete-revocation.md#costs) lists the costs.

**Test.** `devices::delegated_access::manager_keeps_its_appointer_in_a_request_that_differs_from_the_vault`.
