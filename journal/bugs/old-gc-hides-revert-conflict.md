# After `gc` by d96856e, a queued edit replaced another device's revert

Status: fixed. Rank 2. Promises: S7, S8.

**Found by** an independent test of the fixes of the queue.

**Symptom.** An editor saved, another device restored the contents that it had opened, and release d96856e ran `gc`. The
editor's next edit replaced the restored version without a conflict copy.

**Cause.** That release's snapshots drop the edit table. `find_base` took an editor without a row for one that had saved
nothing, and accepted the opened contents as its base. The table's size limit had the same effect.

**Fix.** An edit stores the log size at its editor's first edit. If the table does not reach back that far, the history
shows whether the editor has saved. A discarded version whose writer is unknown counts as the editor's.

**Failed attempts.** None.

**Cost.** Such an edit loads the history. After `gc --keep`, it may keep a needless copy of the opened contents.

**Test.** `guests::editor_keeps_a_revert_after_the_edit_table_is_dropped`, with a snapshot record in that release's form.
