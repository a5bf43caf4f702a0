# One silent primary, or a lag in any bucket, made the audits of healthy primaries inconclusive

Status: fixed. Rank 2. Promises: B10, B18, E17.

**Found by** a model-run load test with 4 of 60 providers faulty.

**Symptom.** With one primary killed, `audit` reported of both others that it "did not report whether it has supplied the blobs".

**Cause.** A pass needed both peers' reports, and the absence of any recovery period.

**Fix.** [Possession claims](../conclusive-audits.md), which also has the measurements.

**Test.** `lagging_primary_passes_beside_a_silent_one`, `lagging_primary_that_fetches_on_demand_fails_beside_a_silent_one`,
`supplier_that_stops_does_not_hide_a_fetch_in_a_ledger_outage` and `audit_of_a_killed_primary_yields_evidence_that_a_third_party_verifies`.
