# After a refused cancellation, a late upload looked like another device's edit

Status: fixed. Rank 2. Promises: F4, F14.

**Found by** the simulation of devices that edit in turns, in the fix of
[late-upload-reverts-later-edit](late-upload-reverts-later-edit.md).

**Symptom.** A `sync` was interrupted, the next one found the bucket full, and the first record was then saved. The
third restored a deleted file, reverted an edit or made a conflict copy. Separately, a first `sync` of an enclosing
directory took older bases from the put state.

**Cause.** The second pass dropped or replaced the intents of a commit that could still be saved. And of two states, the
one with the highest base won, although removals and interrupted uploads add none.

**Fix.** An upload's intent stays while its commit is pending, and a pass whose cancellation is refused stores nothing.
A nested state also wins if it has compared a log that is at least as long.

**Failed attempts.** None.

**Cost.** None.

**Test.** `turns::bucket_equals_the_model_after_every_event`, whose seed 8 shows both.
