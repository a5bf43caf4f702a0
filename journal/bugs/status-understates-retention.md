# After an expensive repair, `status` showed a deletion date almost a year too early

Status: fixed. Rank 2. Promise: C7.

**Found by** an independent model-run test of the fixes for repairs.

**Symptom.** A repair shortens a term from 365 days to 11. `kept_until_ms` in `status` falls by 354 days, although no provider can prune the bucket
any earlier. `account buckets` and the explorer show the same field.

**Cause.** `get_agreement` ignored `RETENTION_PERIODS`, which `is_expired` reads.

**Fix.** Both use `find_retained_term`. Rules before version 3 read the field to end challenges. They now read the stored row, so replay is unchanged.

**Failed attempts.** None.

**Cost.** Two more table reads for each agreement. The date still omits ledger outages, which only postpone the deletion.

**Test.** `agreement_reports_the_retention_of_a_term_that_a_repair_has_shortened`. On real processes, `status` shows 395 days after the repair.
