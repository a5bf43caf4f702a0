# Setting the ledger's clocks back during an outage can post-date receipts

Status: open. Rank 2. Promises: B6, E1, E3, E11.

**Found by** the developer of [the rule for outages](../ledger-time.md), from its design.

**Symptom.** The ledger's clocks are 40 s ahead, and are corrected during an outage of 40 s. A receipt from that outage, or from the 6 s after it, is
saved 40 s of uptime later and yields no evidence. `d99df104` dated this receipt correctly if the provider kept running with a correct clock.

**Cause.** The stamps before and after the outage are equal, so ledger time does not advance, while providers extrapolate it. For a correction `s`
and an outage `g`, receipts are post-dated by `g - |g - s|`, which is positive only if `s < 2g`. The same happens once the outages in which
ledger time is ahead exceed their limit of one hour. No honest provider gets a verdict from it.

**Attempts.** No fix exists for receipts from the outage, unless some party has a further time source. The provider observes the same as with a slow clock
in a partition, where it [must extrapolate](partition-backdates-receipts.md). Ledger nodes whose machines have restarted observe the same as after a short outage.
Not built: a clock since boot in each stamp, which would cover outages without a reboot, and readings with their round trips, which would cover most of the 6 s.

**Test.** [An expected failure](../../tests/known-bugs/2-rules/clock-correction-hides-outage.py), which showed it in 2 of 2 runs.
