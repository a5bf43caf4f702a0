# A provider that restarted during a ledger outage dated receipts by its own clock

Status: fixed. Rank 2.

**Found by** reading the code, and reproduced on release 0.3.

**Symptom.** With a clock that is an hour slow, its receipts are dated 3,600 s before ledger time, so their deadlines have passed when they are issued.

**Cause.** The shards used the local clock until their first reading of the ledger's.

**Fix.** No shard runs without ledger time. It comes from the ledger or from the [witnesses that confirm the disk](../disk-confirmation.md#design). A provider with a wrong clock
[waits for the ledger](lying-witnesses-outvote-wrong-clock.md).

**Test.** `provider_that_restarts_without_the_ledger_has_ledger_time_before_its_first_receipt`, and
[a script with a wrong clock](../../tests/known-bugs/fixed/restart-in-outage-misdates-receipts.py).
