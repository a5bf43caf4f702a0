# One cut-off primary blocked `rm`, `gc` and `grant` in a full bucket

Status: fixed. Rank 3. Found by an independent model-run test. It was a regression of [the fix for late saves](known-refused-append-is-saved-later.md).

**Symptom.** One primary was cut off from all nodes, but not from clients. Once the bucket was full, those commands exited 4 with "has not confirmed that", for as long as the partition lasted.

**Cause.** That primary had missed the last writes, found room, and answered `NoQuorum`. The client counted that as a possible copy, because a stalled bucket gave the same answer for an entry that it kept.
The commands took their path for a full bucket only after a final refusal, so a primary that does not answer had the same effect.

**Fix.** A kept entry now gets [`Queued`](deferring-primary-saves-refused-append.md), so `NoQuorum` means that there is no copy. The commands also act on an unconfirmed refusal. Their entry is a key entry, the reserve, a pack, a
compaction or a removal, and saving it late does what a repeated command would.

**Cost.** None.

**Tests.** `refusal_by_two_primaries_is_final`, `full_bucket_is_emptied_beside_a_primary_that_does_not_answer`, and the script in `tests/known-bugs/fixed`.
