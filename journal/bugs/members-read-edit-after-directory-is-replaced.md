# Members read an edit of a note whose local directory was replaced

Status: fixed. Rank 1. Found by an independent model-run test.

**Symptom.** After `mv team ../archive; mkdir team; echo placeholder > team/note; bucketlog sync`, the members read the next edit of the open note.

**Cause.** The files of a replaced directory have no bases, and `sync` marked no write without a base as a substitution.

**Fix.** It marks a write without a base that conflicts with a remote file.

**Cost.** An open shared note's edit also fails, and stays queued, after a first `sync` has stored a different file at its path.

**Test.** `documents::identity::edit_fails_after_sync_has_substituted_the_directory_of_its_file`. It failed without the fix.
