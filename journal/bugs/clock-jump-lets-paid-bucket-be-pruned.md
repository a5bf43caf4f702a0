# After a jump of ledger time, a bucket that was paid for a year can be pruned

Status: fixed. Rank 3. Promises: C5.

**Found by** the developer of [the fix for clock steps](known-clock-step-drains-escrow.md).

**Symptom.** Most ledger nodes start 400 days ahead. One grace period later, `provider prune` deletes a bucket whose owner has paid for 365 days.

**Cause.** Only outages after the end of the term postponed a deletion. To the ledger the jump is an outage, and it consumed the term.

**Fix.** The part of a term that falls into an outage of an hour or more also postpones the deletion. Renewals and migrations keep that postponement.
[The escrow is still paid out](wrong-clocks-after-reboot-drain-escrow.md).

**Failed attempts.** Rejected without being built: counting every outage since the bucket's creation needs no state, but after a jump of 50 years no
renewed bucket could be pruned again.

**Cost.** Two tables. After a long outage, each bucket that is created or changed gets a row. Primaries hold an abandoned bucket longer, by time for
which they were paid.

**Test.** `jump_of_ledger_time_does_not_bring_the_deletion_forward` and `term_that_a_jump_has_consumed_outlasts_a_migration_and_a_renewal`.
