# An `append` was saved twice if its bucket was replaced and then selected again

Status: fixed. Rank 2. Promises: W4.

**Found by** following a lead: one append was stored once in each of two switched buckets.

**Symptom.** An `append` is saved in bucket 0, but not confirmed. After `import --roll-back`, its retry in bucket 1 is not confirmed either. After
`switch --bucket-index 0`, the next retry saves a second copy in bucket 0.

**Cause.** The retry in bucket 1 encrypted the bytes again, and removed the first ciphertext from the profile.

**Fix.** The profile keeps one write for each bucket until the append is confirmed. A retry searches the current bucket for all of them, and submits
the one of that bucket again, if there is one. The file has the writes in sequence, so an earlier file is the case of one write.

**Failed attempts.** Rejected in design: searching the whole lineage. One copy in each of two buckets is correct, because the owner has discarded the other
bucket's entries, and a confirmed append must be in the current one.

**Test.** `retry_after_a_switch_and_its_reversal_is_stored_exactly_once` failed without the fix.
