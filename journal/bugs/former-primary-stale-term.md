# A former primary dropped an acknowledged entry by an outdated paid term

Status: fixed. Rank 1. Promises: M3, W8.

**Found by** an independent model-run test of migration.

**Symptom.** A primary crashed after a receipt. The bucket moved away and was renewed. When the provider returned after the old
term, it discarded the entry instead of forwarding it.

**Cause.** `refuse_entries_over_limits` judged entries by the last stored limits. The ledger sends agreements only to current
primaries, and a restarted primary has old ones until its feed has caught up.

**Fix.** Limits apply only in the active role. An entry with a receipt is dropped, or reported to its former holder as resolved,
only while the feed is live and has no backlog. After a silence of 3 s the feed counts as behind for another 450 ms of batches,
because a paused process first reads batches that were sent before the pause.

**Failed attempts.** Moving the check behind the test for the active role would fix the reported case and leave the restarted
primary. Proposing around an entry that is over the limits is unsafe: a proposal replaces the stored lost proposal, which is the
only durable copy of that entry.

**Cost.** No format changed. Keeping the entry in the queue caused
[a stall](over-quota-entry-blocks-writes-without-ledger.md), so it now waits on disk.

**Test.** `former_primary_keeps_its_receipt_whatever_its_last_limits_were` and
`primary_whose_feed_is_behind_keeps_the_entries_of_its_lost_proposal` in the simulator. Without the fix both end with "a receipt
is not honored".
