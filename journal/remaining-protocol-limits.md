# Five admitted limits, checked against the code

Release 0.4 admitted each of these. They were checked by reading, and only the last has a new test.

| Limit | Now | Why the rest has no fix |
|---|---|---|
| Former primaries delete their copies although a new one is incomplete. | The release challenge [samples entries and bytes](bugs/known-release-deletes-only-complete-copies.md). An honest primary verifies every entry before it confirms, so one faulty primary in each set leaves two complete copies. | A loss needs three faulty ones, and they can pass any check and discard the data afterwards. |
| A provider without the data passes peer audits and single challenges while it may fetch. | `audit` binds it by a possession claim, or is inconclusive, and a release challenge waits for [its peers' reports](supply-leases.md). No copy is deleted and no user gets a pass of `audit` on such an answer. | In a lag or a recovery, an honest provider also lacks the bytes, fetches them and answers. Counting that against it would evict honest ones. A colluder's supply leaves no trace. |
| `audit` exits 0 after an exit has cancelled the challenge. | [It exits 4](bugs/known-exit-cancels-later-challenge.md), and the exit waits for one more challenge. | A former primary cannot catch up, so a later verdict would blame an honest one that lagged. |
| A provider that starts in a ledger outage dates receipts by its wrong clock. | It takes two lying witnesses that [report that same wrong time](bugs/lying-witnesses-outvote-wrong-clock.md), and at most one honest answer. They cannot choose the time. | The provider sees the same with a right clock, two honest witnesses and one liar, and must then serve. |
| A round waits for a peer that has reported a vote to a recovering primary and then fails for good. | Unchanged. The bucket has two faults, and its owner can salvage it. | The peer may have saved that value with the forgotten vote and that of a lying third primary, so any other value could fork. Sending the proposal with the report does not help, because the recovery also waits for a peer that fails before it reports. |

`round_waits_for_the_peer_that_reported_a_vote_to_a_recovered_primary` shows the last one, and `recovered_primary_supports_only_the_reported_value` the fork that the wait prevents.
