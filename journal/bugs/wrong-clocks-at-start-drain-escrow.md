# Most ledger nodes start with clocks far ahead, and the escrow is paid out

Status: fixed. Rank 3. Promises: C3.

**Found by** the developer of [the fix for clock steps](known-clock-step-drains-escrow.md).

**Symptom.** Two of three ledger nodes start 400 days ahead. The escrow drops to 0, and the bucket is read-only until it is paid again.

**Cause.** A node's filter of clock steps is in its memory, so a starting node trusted its clock, and ledger time followed any stamp forward.

**Fix.** This was thought to be undetectable, but the stamps have since gained [the machines' clocks since boot](../ledger-time.md#measuring-an-outage).
While one machine has not rebooted, the ledger knows the true gap. It now ignores stamps over an hour ahead of that until they have lasted an hour of uptime.
The price: after a pause of all virtual machines, a restart of the nodes no longer corrects ledger time at once. A reboot does.
[A reboot of every machine](wrong-clocks-after-reboot-drain-escrow.md) remains undetectable.

**Test.** `large_step_across_a_measured_outage_counts_only_after_an_hour_of_uptime`, and [a script](../../tests/known-bugs/fixed/wrong-clocks-at-start-drain-escrow.py).
