# After an import, `sync` deleted a file that was stored again after the export

Status: fixed. Rank 1. Promises: F10.

**Found by** an independent model-run test of the file commands.

**Symptom.** The local file was removed.

**Cause.** `content_version` survived a removal between two writes of equal contents.

**Fix.** It is always derived from the history, as a bound above every earlier write of those contents.

**Cost.** None known.

**Test.** `file_that_was_stored_again_after_the_export_is_uploaded_after_the_import`, which fails without the fix.
