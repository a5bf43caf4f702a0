# The daemon was healthy while it could not dispute

**Found by** an independent model-run test.

**Symptom.** After a manual payment above the budget, a lapsed receipt got no dispute, and `/health` answered 200.

**Cause.** Storage payments of other commands used up the disputes' share, and a receipt's errors were only logged.

**Fix.** Storage counts against the disputes only up to the other jobs' limit. `/health` names a receipt whose latest attempt has failed.

**Cost.** After other commands have exceeded the budget, disputes can add their share of 1% to the day's total.

**Test.** `daemon_reports_a_receipt_that_it_cannot_resolve_until_the_receipt_is_gone`. Only the script of the report covers the dispute after a manual payment.
