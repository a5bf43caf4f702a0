# Setting the ledger's clocks back during an outage can post-date receipts

Status: fixed, unless [every machine reboots](reboot-with-clock-correction-hides-outage.md). Rank 2. Promises: B6, E1, E3, E11.

**Found by** the developer of [the rule for outages](../ledger-time.md), from its design. No release had it.

**Symptom.** The ledger's clocks are 40 s ahead, and are corrected during an outage of 40 s. A receipt from that outage, or from the 6 s after it, is
saved 40 s of uptime later and yields no evidence.

**Cause.** The outage's length was inferred from the stamps before and after it. Those are equal here, so ledger time did not advance, while providers extrapolated it.

**Fix.** Each stamp carries the nodes' clocks since boot, which [measure the outage](../ledger-time.md#measuring-an-outage).

**Test.** `ledger_time_advances_by_the_length_of_an_outage_in_which_the_clocks_are_set_back` restarts 1 and 3 real nodes. Ledger time advanced by 0.7 s in its outage of 10 s without the measurement.
[The script](../../tests/known-bugs/fixed/clock-correction-hides-outage.py) also covers the dispute. It failed in 3 of 3 runs before the fix, and passed in 2 of 2 after it.
