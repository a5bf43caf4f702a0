# A WebDAV `MOVE` onto the source's parent removes the whole tree if `Destination` has a literal backslash

Status: open. Rank 2. Found by an independent model-run test.


**Symptom.** `MOVE /Photos/import` with `Destination: http://HOST/Photos\` answers 404, and has removed `Photos` with all its files. `http://HOST/x\..\Photos` does the same. The client must send a malformed URL.

**Cause, inferred from the behavior.** `parse_destination` (bucketlog/src/commands/files/webdav/mod.rs) keeps a backslash as part of a name. The library's URL parser reads it as a slash. Refusing a literal backslash in that header would close it.

**Repeats** 3 of 3, and the control passes. 0.4 has it too.

**Workaround.** Restore the files from the history. Clients should use slashes, and send a name's backslash as `%5C`.

**Test** `tests/known-bugs/2-webdav/webdav-backslash-in-destination-removes-tree.py`, an expected failure.
