# A restart forgets damage that a provider has found

Status: fixed.

**Found by** an independent model-run test.

**Symptom.** Nothing was repaired after the restart, and an audit slashed the provider.

**Cause.** Known damage was only in memory.

**Fix.** The pending checks are journaled when they change. A bulk segment's damage also outlasts an outage of its disk. See [durable checks](../durable-checks.md).

**Cost.** [The design](../durable-checks.md#costs) lists the costs.

**Test.** `recoveries::restart_forgets_no_damage_that_a_read_has_found`.
