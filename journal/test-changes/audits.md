# Changed tests of audits

Each asserted a behavior that [conclusive-audits.md](../conclusive-audits.md) removes on purpose. No limit, timeout or seed changed.

| Test | Before | Now, and why |
|---|---|---|
| `audit_of_a_killed_primary_yields_evidence_that_a_third_party_verifies` | Both healthy primaries are inconclusive. | Both pass. |
| `audits_are_inconclusive_while_a_primary_may_fetch_from_its_peers`, now `audits_pass_a_lagging_primary_that_holds_the_bucket_and_need_the_ledger` | An honest primary in a lag period is inconclusive. | It passes. The test protected against a lagging primary that fetches on demand, for which `lagging_primary_that_fetches_on_demand_fails_beside_a_silent_one` requires evidence. |
| `audit_is_inconclusive_if_a_peer_restarts_or_does_not_answer`, now `audit_is_inconclusive_only_if_both_peers_restart_or_do_not_answer` | One stopped or restarted peer voids the audit. | It takes both. `supplier_that_stops_does_not_hide_a_fetch_in_a_ledger_outage` covers the fetch that the stopped peer could hide. |
| `interrupted_audit_resumes_and_pays_for_each_sample_once` | The result may be inconclusive if the ledger shows a recovery period. | It must pass. An audit before the kill ensures that the provider has nothing to copy after its restart. |
| The ledger tests' helper `migrate_blobs`, and so `schedule_10_former_primary_is_not_blamed_for_a_challenge_before_or_after_its_release` | A former primary ignores a liable challenge, which the new epoch cancels. | That was [the bug](../bugs/exit-cancels-running-challenges.md). The helper asserts that the challenge is still open, and answers it. |
