# A kept receipt above the quota stopped a bucket during a ledger outage

Status: fixed. Rank 3. Promises: W5, S5.

**Found by** an independent model-run test of the fixes to receipts and limits.

**Symptom.** With three primaries running, every append and deletion timed out.

**Cause.** The first fix for [former-primary-stale-term](former-primary-stale-term.md) kept the entry at the head of the queue,
where it blocked proposals and stayed overdue. No release had this.

**Fix.** The entry leaves the queue, and only its stored proposal is kept. New limits or a current feed queue it again.

**Failed attempts.** None.

**Cost.** A primary stores one lost proposal. If it loses another round before its feed is current, that one replaces the deferred
entries.

**Test.** `primary_whose_feed_is_behind_keeps_the_entries_of_its_lost_proposal`.
