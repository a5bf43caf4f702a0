# Changed tests of audits

Each asserted a behavior that [conclusive-audits.md](../conclusive-audits.md) removes on purpose. No limit, timeout or seed changed.

| Test | Before | Now, and why |
|---|---|---|
| `audit_of_a_killed_primary_yields_evidence_that_a_third_party_verifies` | Both healthy primaries are inconclusive. | Both pass. |
| `audits_are_inconclusive_while_a_primary_may_fetch_from_its_peers`, now `audits_pass_a_lagging_primary_that_holds_the_bucket_and_need_the_ledger` | An honest primary in a lag period is inconclusive. | It passes. The test protected against a lagging primary that fetches on demand, for which `lagging_primary_that_fetches_on_demand_fails_beside_a_silent_one` requires evidence. |
| `audit_is_inconclusive_if_a_peer_restarts_or_does_not_answer`, now `audit_is_inconclusive_only_if_both_peers_restart_or_do_not_answer` | One stopped or restarted peer voids the audit. | It takes both. `supplier_that_stops_does_not_hide_a_fetch_in_a_ledger_outage` covers the fetch that the stopped peer could hide. |
| `interrupted_audit_resumes_and_pays_for_each_sample_once` | The result may be inconclusive if the ledger shows a recovery period. | It must pass. An audit before the kill ensures that the provider has nothing to copy after its restart. |
| The ledger tests' helper `migrate_blobs`, and so `schedule_10_former_primary_is_not_blamed_for_a_challenge_before_or_after_its_release` | A former primary ignores a liable challenge, which the new epoch cancels. | That was [the bug](../bugs/exit-cancels-running-challenges.md). The helper asserts that the challenge is still open, and answers it. |

## Independent check

A model that wrote none of these changes compared each with its predecessor.

| Test | Verdict |
|---|---|
| The killed primary | Stricter: it requires two passes where it required none. |
| The lagging primary | Not as strict at first. It had covered `account audit` too, and the named replacement covers only `audit`. `account_audit_of_a_lagging_primary_that_fetches_on_demand_yields_evidence` closes that gap. |
| Both peers | As strict. It still requires an inconclusive result for a stopped and for a restarted peer, now as the second one. |
| The interrupted audit | Stricter in its assertions, and the payment is still exact. The added audit removes a catch-up after the restart, for which the old test accepted either result. |
| `migrate_blobs` | Not as strict at first. It had been the test of a former primary that does not answer, and gets no verdict and no lost deposit. That remains right if it is not liable, which `exonerated_former_primary_is_released_without_a_verdict` now asserts. |

## Replaced by that check

`tests/known-bugs/fixed/last-joiner-passes-release-challenge.py` has 40 blobs per bucket in place of 5. With 5 it reported the bug in 3 of 29 runs of the fixed code. A traced
one showed why: the joining provider fetched all 5 blobs while it was still permitted to, 80 ms before its challenge started, and its hook keeps a fetched blob for a second. So it held the
bucket, and the pass was right. The other two runs were not traced.

| Script | Release 0.3 | Fixed code |
|---|---|---|
| 5 blobs | The bug in 4 of 6 runs | 3 of 29 |
| 40 blobs | 4 of 6 | 0 of 32 |
| 5 blobs, without peer audits and scrubbing (rejected) | 0 of 4 | Not counted |

A second model, which did not write the replacement, checked it by reading and did not run it. **Verdict: as strict for this bug.**

- The blob count is the only change. The pauses, the waits, the four buckets and the assertion are the same, and a release of any one bucket still fails it.
- With 5 blobs, the hook could hold the whole bucket from permitted fetches, so the script could reject a correct pass. Any run that it now accepts has released no bucket.
- A faulty pass now needs about 32 distinct fetches for its 64 samples, where it needed 5. A regression that permits fetches only very briefly after the confirmation could therefore be missed more often.
  The runs of release 0.3 do not measure that, because it draws 4 samples, and 6 runs are few. The fixed code with its 1 s cache restored would, and was not run.
- Neither version checks that a release challenge started, so both would pass if none did.

## Changes for supply reports

[supply-leases.md](../supply-leases.md) has the design.

| Test | Before | Now, and why |
|---|---|---|
| The ledger tests' helper `pass_challenges` | It sends the answers. | It also sends the reports of the providers that are online, as real ones do. `answer_challenges` is the old helper. |
| `release_challenge_that_overlaps_an_outage_is_repeated`, now `release_challenge_that_overlaps_a_supply_in_an_outage_is_repeated_once` | Any outage of the ledger repeats the challenge. | The peers' reports decide, so an outage without a supply repeats nothing. `answer_that_was_fetched_in_a_ledger_outage_does_not_release_the_former_primary` covers an outage with one, on real providers. |
| The ledger tests' helper `exit_during_challenges` | It opens the challenges, and then starts the exit. | It uses the opposite order, because [earlier challenges postpone the exit](../bugs/exit-cancels-unliable-challenge.md) and its tests need an ended epoch. They keep their assertions. `exit_waits_for_the_verdict_of_an_earlier_challenge_without_liability` has the old order. |

## Independent check of the changes for supply reports

A model that wrote none of these changes compared each with its predecessor by reading. It ran no mutations.

| Test | Verdict |
|---|---|
| `pass_challenges` | As strict. It only adds input, and `only_a_report_that_a_peer_made_after_the_answer_releases` checks that an answer alone releases nothing. |
| The release challenge in an outage | As strict where a supply is possible, and it adds a peer that is down and real providers. |
| `exit_during_challenges` | The assertions are unchanged. The named test with the old order has an exonerated challenge, so none of these tests opens a liable challenge before the exit any more. |
