# `import --request` hides which device appointed the manager

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** The device widened its manager's delegation between `import --request` and `import`, and the revocation kept that manager.

**Cause.** The commit copied the appointer only between equal delegations.

**Fix.** The [appointments](../complete-revocation.md#managers-and-accepted-folders) are per owner and manager.

**Cost.** [The design](../complete-revocation.md#costs) lists the costs.

**Test.** `devices::delegated_access::manager_keeps_its_appointer_in_a_request_that_differs_from_the_vault`.
