# All ledger machines reboot with clocks that are ahead, and the escrow pays for that time

Status: fixed for errors of over 3 days that are corrected in time, and open for the rest. Rank 3. Promises: C3.

**Found by** the developer of [the fix for starts without a reboot](wrong-clocks-at-start-drain-escrow.md).

**Symptom.** Every ledger machine rebooted, and most of their clocks were then 400 days ahead. The escrow dropped to 0, and the bucket was read-only until it was paid again.
It was [kept for its whole term](clock-jump-lets-paid-bucket-be-pruned.md). Without a reboot, a step that lasted over an hour was accepted in the same way.

**Cause.** Billing periods follow ledger time, and time counts toward a term while the ledger is down. No node can detect the error: after a reboot of all machines, their disks and readings equal those after a real outage of that length.

**Fix.** The ledger does not need to detect it, only to wait. Under version 5 of the rules, a step of over 3 days across a reboot is untrusted, like a measured one. An untrusted step counts only after one hour of uptime for each of its days, and after at most 7 days.
Meanwhile the ledger works, logs a warning, and exports `bucketlog_ledger_untrusted_step_ms`. A correction within that time costs the escrow one hour: the script's 365 days lost 0.01%. An accepted loss confirms the step, because its backup may be of any age.

**What remains.** An error of up to 3 days is charged at once. It cannot end a term that the daemon renews. A larger error that nobody corrects is charged in the end, because a real outage must be.

No rule is right in both cases. After a real outage of 2 days, and after a reboot with clocks that are 2 days ahead, the nodes have the same disks and readings, so they choose the same ledger time. If it advances, the second case pays for 2 days,
because ledger time never decreases. If it waits, the first case's providers have dated their receipts up to 2 days after it, which is [a worse bug](reboot-with-clock-correction-hides-outage.md). The limit of 3 days only selects the outages that get each cost.
Separate clocks for billing and for receipts would avoid that choice, but they change the ledger's stored `Clock`, and the time by which providers check `paid_until_ms`.

| Option | Outcome |
|---|---|
| Billing by uptime, or a part of each outage | Rejected on paper. It leaves providers unpaid, and changes what each signed `paid_until_ms` means. |
| An operator's confirmation | Rejected on paper. After a real outage, time would stay wrong until a majority of operators acts. |
| Catch up by a day in each hour | Rejected on paper. It charges from the first hour, and a network that was created in 1970 would need two years. |
| Trust 3 days beyond ledger time | Built. The seeded test showed that successive errors then add up, so the 3 days count from the previous stamp if that is lower. |
| A lower limit than 3 days | A machine that is off for a weekend would then have the costs below. |

**Test.** [The original script](../../tests/known-bugs/fixed/far-wrong-clocks-after-reboot-drain-escrow.py), `step_across_a_reboot_counts_after_an_hour_for_each_of_its_days` and `reboots_with_brief_clock_errors_of_any_size_advance_ledger_time_by_a_bounded_amount`
fail without the fix. [An expected failure](../../tests/known-bugs/3-rules/wrong-clocks-after-reboot-drain-escrow.py) shows an error of 2 days.

**Cost.** After a real outage of over 3 days in which every machine reboots, ledger time is behind for an hour for each day. Writes are saved, but the SDK ignores receipts that are dated over 12 hours before its clock, so they yield no evidence. A term that is bought meanwhile
counts from the ledger's time. The same holds after a pause of all virtual machines for over a day, where it used to last an hour.
