# `import --request` delegated to a revoked manager

Status: fixed. Rank 1. Promises: C9.

**Found by** an independent model-run test of imports.

**Symptom.** A manager that the owner had revoked managed the new bucket.

**Cause.** The request copied the delegation of the archive's bucket.

**Fix.** It copies that of the current bucket. An import and a switch compare the delegations again before the commit,
so a revocation after the request holds too.

**Failed attempts.** None.

**Cost.** After a revocation, a request's `--manager` holds only with another payer; otherwise it takes `manager set`.

**Test.** `no_request_or_switch_restores_a_revoked_manager`. It was not run without the fix; the reproduction script
shows the symptom on d96856e.
