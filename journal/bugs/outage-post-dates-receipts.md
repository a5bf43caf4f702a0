# While ledger time is ahead of the clocks, a ledger outage post-dates receipts

Status: open. Rank 2. Promises: B6, E1, E3, E11.

**Found by** the developer of [the fix for post-dated receipts](slewed-clock-post-dates-receipts.md).

**Symptom.** The ledger's clocks were 10 minutes ahead and are corrected. The ledger is then down for 40 s. A receipt from just after that outage is
saved 38 s later, and yields no evidence. By reading, so does one from the outage itself. An entry that is never saved still yields evidence.

**Cause.** While it is ahead, ledger time stands still in an outage. A provider's estimate of it keeps running, until about 6 s after the outage.

**Fix.** None is known. The ledger sees the same timestamps after an outage as after the correction of clocks that had stepped back. A provider sees
the same silence in an outage as in its own partition, during which ledger time runs.

**Failed attempts.** Rejected without being built: advancing ledger time by each gap also adds each correction of slow clocks, which pays out escrow.
Stopping a provider's estimate without readings backdates the receipts of a partitioned provider, so that honored ones lapse (E7).

**Test.** [An expected failure](../../tests/known-bugs/2-rules/outage-post-dates-receipts.py).
