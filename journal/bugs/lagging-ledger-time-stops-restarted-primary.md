# While ledger time lagged, one restart in a ledger outage stopped a bucket

Status: fixed. Rank 3. Found by an independent model-run test. It was a regression of [the wait before large steps of the clocks](wrong-clocks-after-reboot-drain-escrow.md).

**Symptom.** Every ledger machine is off for 5 days. In the following 5 hours, the ledger stops and one primary restarts. The bucket saved nothing until the ledger returned, although all clocks were right.

**Cause.** A starting provider waited unless two witnesses' ledger time was within 2 s of its own clock, because [they may lie](lying-witnesses-outvote-wrong-clock.md).

| Option | Outcome |
|---|---|
| The witnesses pass on the ledger's untrusted step | Rejected on paper. Liars could claim any step, and backdate receipts by it. |
| Trust witnesses that all agree | Rejected on paper. Two liars suffice if no honest witness answers. |
| Store the latest offset of ledger time | It would keep the provider a leader, but changes a stored format. |
| Serve, but date nothing | Chosen. Only a proposal carries a provider's time, and the bucket needs just its vote. |

**Fix.** If two witnesses are over an hour behind the local clock, and no two are not, the provider serves with their time. It votes and forwards, and proposes only once the ledger has answered.
The same now holds for a provider whose clock is over an hour ahead.

**Cost.** Until then, a write for which the peers expect this provider to lead waits for their takeover.

**Tests.** `witnesses_that_report_lagging_ledger_time_confirm_the_disk_but_not_the_time`, [the original script](../../tests/known-bugs/fixed/lagging-ledger-time-stops-restarted-primary.py), and
[one that checks the receipts](../../tests/known-bugs/fixed/lagging-witnesses-date-no-receipt.py). Both scripts fail without the fix. [The shorter term](lagging-ledger-time-shortens-term.md) of the same report remains.
