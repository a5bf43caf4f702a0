# A move between buckets succeeded, and the file had neither path

Status: fixed. Rank 1. Found by an independent model-run test.

**Symptom.** `mv S/note note` removed the file from the shared folder, and did not create `note`. A WebDAV `MOVE` did the same. Only the folder's history still had the contents.

**Cause.** A moved file keeps its edit's ID, so that an open editor continues without a conflict. Replay ignores a write whose edit a conflict copy of the path already includes, and reports it as applied. The source was then removed.

**Fix.** A move omits the ID if such a conflict copy exists. That is checked before the record is appended, so an edit of the same editor that becomes a conflict copy in between can still hide an unconditional move.

**Cost.** None.

**Test.** `move_between_buckets_writes_its_destination_beside_a_conflict_copy_of_its_editor`. No independent test has checked the fix.
