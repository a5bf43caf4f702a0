# A revocation removes a folder's manager that the device never appointed

Status: fixed. Rank 4.

**Found by** an independent model-run test.

**Symptom.** A folder lost its company because its delegation differed from the vault's. No release had this bug.

**Cause.** The revocation removed every such delegation.

**Fix.** It follows the [appointments](../complete-revocation.md#managers-and-accepted-folders).

**Cost.** [The design](../complete-revocation.md#costs) lists the costs.

**Test.** The report's script.
