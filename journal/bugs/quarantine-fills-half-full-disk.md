# Quarantined files keep a ledger node from recovering

Status: fixed. Rank 3. Promises: L5.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** A bit flips in the log of a node whose data takes 70% of its disk. The new copy fills the disk, and the node answers
503 until `corrupt/` is deleted.

**Cause.** `quarantine_data` keeps all files, and `catch_up` removes them only after the copy is complete.

**Fix.** A barrier shows that a majority holds the history, so the node deletes `corrupt/` then, before it copies. After a survey
the files stay until the node has caught up, because no majority is running and they may still be needed.

**Failed attempts.** None.

**Cost.** A node that replaces corrupt files after a survey, or a lagging node that receives the whole state, still needs space
for two copies.

**Test.** `corrupt_files_are_deleted_before_the_state_is_copied_from_a_running_majority`. Without the fix `corrupt/` stays.
