# The daemon's audits could be skipped, repeated or dropped

Status: fixed. Rank 4. Found by an independent model-run test, by reading.

| Cause | Fix |
|---|---|
| The audited provider was the slot's number since 1970, modulo the provider count. Each change of that count restarted the order at a random provider. | Each period starts with the first provider, so a change skips at most one. |
| A second daemon whose planning ended after the slot took another lease, and audited the same provider. | It drops its plan if the lease has changed meanwhile. |
| A lease that reached into the next slot made the daemon sleep through that slot. | It sleeps until the lease ends. |
| A stored plan was resumed at any age, and with a successor's key, which paid for its samples again. | The file holds the account and the time, as that of `account audit` does. |
| After a ledger outage of 90 s, the daemon and `account audit` deleted the plan, and with it the way to the verdicts. Another audit paid again. | They keep it for an hour while a challenge is undecided. |

A slot that passes wholly during an outage is still not repeated: the ledger holds only the end of the latest lease.

**Test.** `change_of_the_provider_count_skips_at_most_one_index_of_a_period`, and [a script](../../tests/known-bugs/fixed/ledger-outage-drops-audit.py) for the last row, which fails without the fix. The other three rows have no test of their own.

**Cost.** The format of `audit-plan` has changed, so an audit that an upgrade interrupts is not resumed. An undecided audit delays the next one by up to an hour.
