# A ledger outage still post-dates the receipts of a paused provider, or of one with a fast clock

Status: fixed. Rank 2. Promises: B6, E1, E3, E11.

**Found by** an independent model-run test of [the fix for other providers](outage-post-dates-receipts.md). It predates that fix.

**Symptom.** Ledger time is 10 minutes ahead of the clocks. The ledger is down for 40 s while the providers are paused. A receipt from 1 s after they
resume stays unsaved for 40 s, and yields no evidence. One run showed the same with provider clocks 20 minutes ahead and no pause.

**Cause.** `get_receipt_time_ms` stops extrapolating only after a failed reading, and only beyond the local clock. A paused provider has no failed
reading, so it uses those from before the outage for about 6 s more.

**Fix.** [Ledger time passes in an outage](../ledger-time.md), so a provider always extrapolates it. `get_receipt_time_ms` is deleted.

**Failed attempts.** That file lists them.

**Cost.** Version 4 of the rules, and [one remaining case](reboot-with-clock-correction-hides-outage.md).

**Test.** `outage_advances_ledger_time_by_its_length_whatever_the_lead` and `outage_in_which_the_clocks_are_set_back_advances_ledger_time_by_at_least_its_length`
fail without the advance. [The script](../../tests/known-bugs/fixed/paused-provider-post-dates-receipts.py) showed the bug in 4 of 4 runs of `d99df104`, and in
0 of 3 with the fix. It depends on a race: two runs of another build without the fix, on a busier machine, missed it.
