# After one cancelled migration, a repair that cannot end blocks every other

Status: fixed. Rank 3. Promises: B11, M12, O11.

**Found by** an independent model-run test of [the fix that caused it](retried-migration-blocks-exit.md).

**Symptom.** The only replacement at the bucket's price has a full disk. After one cancelled migration, each `migrate` is rejected.

**Cause.** The repair kept its precedence after it failed. It also chose the full provider each time, because the price limit came before the list of
suspects.

**Fix.** A failed repair permits another request. After a full destination or a copy timeout, a repair prefers a more expensive provider to a suspect.

**Failed attempts.** None.

**Cost.** Such a repair can shorten the term, but not bring the deletion forward.

**Test.** `full_replacement_blocks_neither_a_more_expensive_one_nor_the_owner`. Without the fix it fails in its first case, so the second was not seen
failing.
