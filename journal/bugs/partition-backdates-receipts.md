# A partitioned provider with a slow clock backdates its receipts

Status: fixed. Rank 3. Promises: E7, E11.

**Found by** an independent model-run test of [the fix that caused it](outage-post-dates-receipts.md).

**Symptom.** The primaries' clocks are 60 s slow, and no provider reaches the running ledger for 42 s. An append times out after its receipt, and is
saved within 10 s. `dispute` writes evidence of a late save. The verdict has the exemption `peer_offline`, and no fine or sanction.

**Cause.** After a failed reading, `get_receipt_time_ms` stays at the last one while the local clock is behind it. Ledger time runs meanwhile.

**Fix.** [Ledger time passes in an outage](../ledger-time.md), so a provider always extrapolates it. `get_receipt_time_ms` is deleted.

**Failed attempts.** That file lists them.

**Cost.** Version 4 of the rules, and [one remaining case](reboot-with-clock-correction-hides-outage.md).

**Test.** `time_without_a_reading_misdates_no_receipt_whatever_the_local_clock`. In [the script](../../tests/known-bugs/fixed/partition-backdates-receipts.py),
the receipt was backdated by 42 s before the fix and by 0 s after it.
