# A note that has left a shared folder is not saved after access to that folder ends

Status: open. Rank 3. Found by an independent model-run test.

- **Symptom:** A member moves an open note into its own vault and later loses access to the folder. Each edit of that private note fails with Refused.
- **Cause:** The edit stays assigned to the folder, and only that folder's flush (relocate_editor) applies the stored move. resolve_state applies it in the vault only once the folder is detached.
- **Repeats:** Each run.

**Test** `tests/known-bugs/3-bindings/note-moved-out-of-ended-share-is-never-saved.py`, an expected failure.
