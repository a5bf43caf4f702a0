# The WebDAV server refuses connections briefly after an import

Status: fixed. Rank 4.

**Found by** the [sixth check](../promise-check.md#the-sixth-check), in one of three runs with three writers.

**Symptom.** Two requests failed with "connection refused" in place of status 503. Later ones succeeded, and no file was lost.

**Cause.** The command follows an import by ending the server and starting it again, which closes the listener.

**Fix.** The listener stays open while the server starts again.

**Test.** `server_follows_an_import_and_ends_writes_with_a_revocation`. It was not run without the fix.
