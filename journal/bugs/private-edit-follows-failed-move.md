# A private edit followed a move into a shared folder that had failed or was rolled back

Status: fixed. Rank 1. An independent model-run test found both cases.

**Symptom.** `rename_tree` into a shared folder fails after its copy, or `import --roll-back` undoes it. The user later opens the private note, renames it and types. The edit was saved in the folder.

**Cause.** The device stores a move before its removal, and took any next removal of the source for that one, also a rename.

**Fix.** The stored move has the time of its removal's record, which the device chooses in advance. It counts only if the log has that record. If the source folder cannot be read any more, a move into another folder counts only if the device has seen it saved.

**Cost.** After `rm` or `gc` has dropped the source's name, an editor that has not saved since no longer follows the move. Its edit stays in the vault, or fails if the source was shared. A move between two folders stores one more value.

**Test.** `documents::identity::edit_follows_no_move_that_has_failed_or_was_rolled_back`, which failed without the fix.
