# Misleading messages of the market's commands

Status: fixed. Rank 4. Found by an independent model-run trial of the documents.

| It happened that | Now |
|---|---|
| `fund --lower` left no write allowance without saying so, and `rm` was then refused. | It warns, and [leaves 4 MiB](expensive-repair-blocks-revocation.md). |
| `fund --lower` advised a retry after a repair, but exited 1. | It exits 4. |
| A TOML error in `provider status` began with "pass --config FILE", and a ledger node's file gave an unregistered provider. | Each names its cause. |
| `provider stake` and `offer` succeeded after `exit`, and a provider that had left was `offline`. | They are refused, and the status says that it has left. |
| `account fund` rejected a CSV row with "Odd number of digits", and `--except` accepted unknown IDs silently. | The error names the expected line, and `renew` and the daemon warn. |

**Test.** `errors_of_the_market_commands_name_their_cause` and `an_operator_earns_exits_and_recovers_its_stake` fail without the fix. The exit code 4, the warning of `fund --lower` and the ledger node's file have no test.

**Cost.** With `--except`, each renewal looks up the listed buckets.
