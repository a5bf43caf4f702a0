# A WebDAV `MOVE` onto the source's parent removes the whole tree if the two URLs are encoded differently

Status: fixed. Rank 2. Found by an independent model-run test.

**Class** Files removed by a failed request. They stay in the history.

**Trigger** A user's mistake: `MOVE /Photos%282026%29/import` with `Destination: /Photos(2026)`. A client sends that if it takes the source from a `PROPFIND` reply, which encodes parentheses, and encodes the destination itself. `%C3%A9` against `%c3%a9` has the same effect.

**Got** 404. The parent, the source and all their files are removed, so `sync` removes them on every device.

**Expected** 403 and no change, as with equal encodings.

**Cause** `parse_destination` in `crates/bucketlog/src/commands/files/webdav/mod.rs` compares paths that `parse_uri` has not percent-decoded. The library decodes them, and removes the destination first.

**Same mistake** `COPY` uses the same check. See also `webdav-share-with-encoded-name-is-empty`.

**Repeats** 3 of 3. The control passes.

Similar public report: dotCMS/core 22536.

**Fix** `parse_uri` decodes the path as the library does.

**Cost.** None.

**Test** `encoded_paths_and_unusual_headers_have_their_standard_meaning` in `tests/end_to_end/webdav.rs`.
