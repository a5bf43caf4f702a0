# After a `gc` of d96856e, a queued edit loses its base

Status: fixed. Rank 2. Promises: S8.

**Found by** a review of the fixes, by reading. It was reproduced on the in-memory log only.

**Symptom.** An editor queues two edits, another device saves the opened contents again, and d96856e runs `gc --keep 0`.
The edit then makes a false conflict copy, and a removal has no base either.

**Cause.** That release drops the edit table, and `may_have_untracked_edit` took every discarded version for a possible
edit of this editor.

**Fix.** It counts only versions that follow the base and differ from it.

**Failed attempts.** None.

**Cost.** If the other device changed and reverted the note, the discarded version's writer is unknown, so both texts
stay, and a removal has no effect.

**Test.** `queue::collection_without_the_edit_table_keeps_the_base_of_unchanged_contents`.
