# `sync` removed a directory although its replacement failed to download

Status: fixed. Rank 4. Promises: F12.

**Found by** an independent model-run test of the file commands.

**Symptom.** The device had neither the directory nor the file that replaced it.

**Cause.** All local removals ran before any download was staged.

**Fix.** Removals at or below the path of a download wait until that download is complete in the staging directory.

**Cost.** The disk must hold both for a moment.

**Test.** `directory_stays_until_the_file_that_replaces_it_is_downloaded`. Without the fix, the old file is gone while
the download waits.
