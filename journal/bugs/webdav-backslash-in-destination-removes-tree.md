# A WebDAV `MOVE` onto the source's parent removes the whole tree if `Destination` has a literal backslash

Status: fixed. Rank 2. Found by an independent model-run test.

**Symptom.** `MOVE /Photos/import` with `Destination: http://HOST/Photos\` answers 404, and has removed `Photos` with all its files. `http://HOST/x\..\Photos` does the same. The client must send a malformed URL.

**Cause, inferred from the behavior.** `parse_destination` (bucketlog/src/commands/files/webdav/mod.rs) keeps a backslash as part of a name. The library's URL parser reads it as a slash. Refusing a literal backslash in that header would close it.

**Repeats** 3 of 3, and the control passes. 0.4 has it too.

**Fix** Only the server parses `Destination` now, and it answers 400 to a literal backslash or `#`. See [the design](../webdav-commits.md).

**Cost.** [The design](../webdav-commits.md#costs-and-what-remains) lists the costs.

**Test** `refused_request_changes_no_file` in `tests/end_to_end/webdav.rs`.
