# A rollback saved a refused edit for the members

Status: fixed. Rank 1. Found by an independent model-run test.

**Symptom.** Another device moves an open note out of its shared folder, and the next edit is refused. After `import --roll-back` of an earlier archive, the session saved that edit in the folder.

**Cause.** Each flush derived the refusal from the current log, which no longer had the removal.

**Fix.** A flush stores its refusal in the editor's state, as a removal with the number 2^64 - 1, and clears that when a later flush finds none. In another bucket, a stored removal refuses the edit until it is discarded. So does this device's own move, if the new log lacks it.

**Rejected.** Storing the resolved location would lose a move that another process of the device records during the flush.

**Limit.** If the device has attempted no save between another device's move and the rollback, no record of the move exists anywhere. The note is then in the folder again, and its edit is saved there.

**Cost.** One more read of the local store for each save in a shared folder. Moving the note back releases a refused edit only if no import has happened since the editor's last stored state. No encoding changes.

**Tests.** `documents::identity::edit_fails_after_a_rollback_of_its_files_departure` failed without the fix. `refusal_that_a_move_back_has_ended_does_not_return_after_an_import` is its control.
