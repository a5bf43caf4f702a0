# Members read an edit of a moved note whose old path has its contents again

Status: fixed if `sync` has stored other contents at that path in between, and otherwise open. Rank 1. Found by an independent model-run test.

**Symptom.** `sync` finds a placeholder at the path of an open shared note, and a member restores the previous version. The members read the next edit.
They also do after `mv team/note private; cp private team/note; bucketlog sync`, even if the copy is then changed in place.

**Cause.** A flush looked for a substitution only if the path had other contents than the edit's base. In the second case, `sync` writes no contents, so it marks nothing.

**Fix.** A flush looks for a marked write whenever the path has a later version than the editor's own. An editor that nobody else has interrupted makes no further request.

**Still open.** The second case needs a marked write of equal contents, and none is made. By reading: the attribute change that `sync` sends has no edit ID, and adding one changes the record's encoding.
A marked write would follow every unchanged save through a temporary file, and every restoration of the directory from a backup. It would add a version of each file, and refuse the edits of notes that stay where they are.

**Cost.** Such a later version loads the folder's history. An edit also fails after the user's saves through a temporary file have changed the note and changed it back.

**Tests.** In `documents::identity`, `edit_of_a_substituted_file_fails_after_a_member_has_restored_its_contents` failed without the fix.
`edit_fails_after_sync_has_found_its_file_moved_out_and_copied_back` is the expected failure.
