# After an import, the notes example drops a removal and makes false conflict copies

Status: fixed. Rank 2. Promises: S8.

**Found by** an independent model-run test of the clients.

**Symptom.** An edit that is typed before the first refresh of the successor makes a conflict copy. A removal is
reported as saved, and the note stays.

**Cause.** The example discarded its documents and selected the successor, whose empty cache lists no note.

**Fix.** It keeps its documents, and selects the successor only after loading it. Until then it queues edits through the
replaced vault, which shares the queue.

**Failed attempts.** None.

**Cost.** None.

**Test.** `notes::notes_keep_their_bases_when_the_app_selects_the_successor`.

The fix at first stopped the app from listing its notes again after an import, which `test_notes_continue_in_an_imported_bucket` detected.
