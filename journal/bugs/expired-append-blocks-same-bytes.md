# After an unconfirmed `append` expires, its bytes cannot be appended

Status: fixed. Rank 3. Promises: W5, P1.

**Found by** an independent model-run test of the clients.

**Symptom.** Each attempt exits 1.

**Cause.** The profile keeps the expired write ID and submits it again.

**Fix.** After `Expired`, `append` searches the log for the blob, and otherwise takes a new write ID. The search skips an entry
that a verified read shows to be collapsed. That [restored deleted entries](retry-restores-deleted-entry.md), so `append` now refuses once.

**Failed attempts.** The first search failed at the first collapsed entry, whose header has no proof.

**Cost.** One more read per collapsed entry in the searched range.

**Test.** `expired_write_that_may_be_collapsed_is_appended_again_only_after_a_refusal` in
`crates/bucketlog/tests/end_to_end/append_retries.rs`.
