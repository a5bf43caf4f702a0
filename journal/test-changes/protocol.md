# Changed tests of the protocol

No limit, timeout or seed changed.

| Test | Before | Now, and why |
|---|---|---|
| `refused_write_is_not_submitted_again_after_a_revocation`, `refused_write_is_not_submitted_again_after_a_later_grant_is_revoked`, `interrupted_write_is_not_submitted_after_a_revocation` | The first repetition exits 1, and the revoked key cannot decrypt the second. | The first repetition succeeds, and the revoked key cannot decrypt it. The exit advised the command that [saved a second copy](../bugs/append-after-revocation-is-saved-twice.md). |
| `write_without_members_is_submitted_again_only_if_no_revoked_key_can_decrypt_it` | The repetition of an exposed write exits 1. | It succeeds, and the revoked key cannot decrypt it, for the same reason. |
| `append_updates_the_store_at_most_twice_and_an_unchanged_head_never` | The first append writes to the store once or twice. | The first append through a primary has one more write, which the test requires to be the cached [writer key](../writer-authenticators.md). The second append has the old bound. |
| The round model's tests | They had no entry rule. | They name `EntryRule::Signature`, which is the same model. A new test has the rule with authenticators. |
| Every simulator seed | Devices sent no authenticators. | Devices have three quarters of the keys. That draws no random number. The new attacks and withdrawals have their own range of seeds. |
| The outbox's `lazy_message_waits_for_the_next_flush`, now `queued_message_waits_for_the_next_flush` | It also asserted the results of `schedule_lazy_flush`. | That method is [deleted](../shared-signatures.md). `delayed_checkpoint_has_the_batch_signature_of_the_message_that_it_precedes` covers the delay and the order. |
| Every simulator seed | The simulator held a checkpoint for a random time of up to 25 ms. | The protocol delays it, so that draw is gone, and a seed has another schedule than before. |

## Independent check

A model that wrote none of these changes compared each with its predecessor by reading. It ran no mutations.

| Test | Verdict |
|---|---|
| The repetitions after a revocation | As strict on confidentiality, and stricter for the write without members. A new test requires that the entry is saved once. |
| The store's updates | The first append may have one more write, which the test identifies. The old bound applies to the second. |
| The round model | Identical for the old rule. |
| The outbox's flush | As strict, together with the named test. |
| Every simulator seed | **Not as strict for pinned seeds.** Ranges of seeds keep their assertions on coverage. But a seed that is pinned because it once found a bug, such as 2422, 14945 or 18726, now has another schedule, and nobody has shown that it still reaches that bug. |
