# A ledger outage still post-dates the receipts of a paused provider, or of one with a fast clock

Status: open. Rank 2. Promises: B6, E1, E3, E11.

**Found by** an independent model-run test of [the fix for other providers](outage-post-dates-receipts.md). It predates that fix.

**Symptom.** Ledger time is 10 minutes ahead of the clocks. The ledger is down for 40 s while the providers are paused. A receipt from 1 s after they
resume stays unsaved for 40 s, and yields no evidence. One run showed the same with provider clocks 20 minutes ahead and no pause.

**Cause.** `get_receipt_time_ms` stops extrapolating only after a failed reading, and only beyond the local clock. A paused provider has no failed
reading, so it uses those from before the outage for about 6 s more.

**Attempts.** That fix was the attempt. Stopping the estimate in these cases too would [backdate](partition-backdates-receipts.md) more receipts, and was
not built. Discarding the old readings at the first one after a pause would shorten the 6 s to about 2 s. There was no time to test that.

**Test.** [An expected failure](../../tests/known-bugs/2-rules/paused-provider-post-dates-receipts.py).
