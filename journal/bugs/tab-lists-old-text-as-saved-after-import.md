# An idle tab listed old text as saved after an import

An independent model-run test found this. Another tab had followed the import and edited the note.

**Cause.** A session read the stored bucket index only at its start.

**Fix.** It reads it at each poll and announcement. See [session-polling.md](../session-polling.md).

**Cost.** An idle session makes three reads of the local store every 1.5 s. Two processes may upload one edit twice, which adds one version.

**Test.** `api::closed_connection_does_not_hide_an_import_that_another_process_has_followed`.
