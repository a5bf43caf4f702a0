# The notes example drops the text of a note that is open during an import

Status: fixed. Rank 4. Promises: crates/bucketlog-files/README.md calls it a complete app. Nothing confirmed is lost.

**Found by** an independent model-run test of the examples.

**Symptom.** The user opens a note and types. Another device imports. The typed line is taken for a new title, and nothing is saved.

**Cause.** `main` in `examples/notes.rs` resets `open_title` and `notes` for the new bucket. By reading, the latter also makes an edit
before the first refresh a conflict, and drops a removal that it prints as done.

**Fix.** The example changes buckets only while no note is open.

**Failed attempts.** None.

**Cost.** None.

**Test.** `test_notes_continue_in_an_imported_bucket` has a device with an open note. Without the fix it failed in 3 of 3 runs, because
the typed text never arrived.

The notes web app has replaced that example, and `check_import` in `check_notes_app.py` that test.
