# Tests that changed with the refusal `Queued`

| Test | Change | Strictness |
|---|---|---|
| `append_that_a_straggler_has_refused_is_not_saved`, an expected failure | `refusal_is_unconfirmed_while_a_straggler_keeps_the_entry` replaces it. | The former asserted that a referral drops the entry, which the fix does not do. The new one has the revocation, and asserts that the refusal is not final. |
| `refusal_by_two_primaries_is_unconfirmed_while_the_third_may_hold_the_entry` | Three forms of `Queued` replace `NoQuorum`, which moves to `refusal_by_two_primaries_is_final`. | `NoQuorum` no longer means that the provider keeps the entry. |
| The helpers that count referrals or `NoQuorum` in the simulator, and that retry in the provider's tests | They also match `Queued`. | The same events have a new name. |
| `forwarded_appends_keep_their_order_if_the_leader_learns_of_the_bucket_last` | Its hook discards a `Forward` only if that is the bucket's first message. | It failed once under load, with entry 1 saved last. By reading, the hook had discarded a `Forward` at a primary that had already voted in round 1, and so knew the bucket. The case in the test's name is unchanged. |

An independent model-run check read these. It found two weaker: the hook of the ordering test discards fewer `Forward`s and does not assert that it discards any, and `refuse_forwarded_entry` allows a fixed 10 s. The others are as strict.
[Both are restored](restored-strength.md#second-pass).
