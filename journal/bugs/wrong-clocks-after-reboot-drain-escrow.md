# All ledger machines reboot with clocks far ahead, and the escrow is paid out

Status: open. Rank 3. Promises: C3.

**Found by** the developer of [the fix for starts without a reboot](wrong-clocks-at-start-drain-escrow.md).

**Symptom.** Every ledger machine reboots, and most of their clocks are then 400 days ahead. The escrow drops to 0, and the bucket is read-only until it is paid again.
It is [kept for its whole term](clock-jump-lets-paid-bucket-be-pruned.md). Without a reboot, a step that lasts over an hour is accepted in the same way.

**Cause.** Billing periods follow ledger time, and time counts toward a term while the ledger is down.

**Fix.** No node can detect it: after a reboot of all machines, their disks and readings equal those after a real outage of 400 days.

**Failed attempts.** Rejected without being built: billing by uptime leaves providers unpaid in outages and changes what each signed `paid_until_ms`
means. Waiting for an operator's confirmation after a long gap breaks L3. Following a minority of slower clocks after a long gap breaks L8, because a
node without a hardware clock resumes at its last saved time. Billing only a part of an outage breaks C12.

**Test.** [An expected failure](../../tests/known-bugs/3-rules/wrong-clocks-after-reboot-drain-escrow.py).
