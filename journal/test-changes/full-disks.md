# Changed tests of full disks and refusals

| Test | Change | Strictness |
|---|---|---|
| `proposal_without_a_vote_does_not_block_fresh_reads` | The disk fills just before the proposal, instead of a second earlier. The test had relied on a receipt beside a disk that was known to be full, which was [a bug](../bugs/receipts-lapse-beside-full-disks.md). | The same state and assertions |
| `refusal_by_two_primaries_is_final` | Its third primaries that take the request without an answer have moved to `refusal_by_two_primaries_is_unconfirmed_while_the_third_may_hold_the_entry`. Expecting `Refused` there was [the bug](../bugs/known-refused-append-is-saved-later.md). | Both compare the exact error, in seven cases instead of three. |
| `lost_request_is_repeated_while_another_primary_keeps_refusing` | It expects `UnconfirmedRefusal`, because one primary never answers. | The append still ends only if the lost request is repeated. |
