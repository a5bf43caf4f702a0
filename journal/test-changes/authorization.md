# Tests that changed with the rule on unknown ledger state

| Test | Change | Why |
|---|---|---|
| `access_needs_an_authorized_key_and_a_grant_for_this_session` | Its append of a stranger repeats while the reply is `CatchingUp`, and must still end as `Unauthorized`. | A primary whose feed is 450 ms late no longer refuses finally. |
| The SDK's mock provider | A receipt names the next round, where it always named round 1. | The client ignores a receipt of a finished round. |
| Every simulator seed | A provider learns that its feed is 450 ms late, as a real one does. | The new check on false refusals depends on it. |

An independent model-run check read these. The mock and the simulator are as strict. The first test is as strict on the final reply, and weaker on the first one.
A real feed can be late on any loaded machine, so only the simulator can require the first reply: `unknown_key_gets_a_final_refusal_while_the_ledger_answers` allows 40 ms.
