# Renewals by a common date

The daemon bought a whole term for one bucket after the other. With a budget of twice the daily cost, one such renewal exceeds the budget unless there are
15 equal buckets, and the pass ended at the first that did not fit.

| Option | Why not, or why |
|---|---|
| Skip what does not fit, in the order of the terms' ends | A bucket that costs more than a thirtieth of the budget a day is never renewed. |
| Renew all due buckets until the latest date that the budget pays for | Chosen. The earliest end gets the most, and twice the daily cost always suffices. |

`plan_renewal` finds the date by bisection over the ledger's quotes, because the ledger's limits and minimum terms make a local estimate wrong. That costs about
11 more quotes of the due buckets, and only in a pass whose budget is short. A late renewal has a minimum length, so one large bucket could still block the
others. The first round therefore leaves out each bucket that cannot be paid until the next day's budget, and a second round gives those the rest.

A pass ends by reading the agreements of the buckets that it has not renewed for long enough. It reports from those, and not from the answers to its payments.
The end of an owner's larger plan is routine, so a high cost fails `/health` only within two intervals of the term's end.
