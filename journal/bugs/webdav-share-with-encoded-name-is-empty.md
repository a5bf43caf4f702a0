# WebDAV serves a shared folder as empty or outdated if its path has a space or a non-ASCII character

Status: fixed. Rank 2. Found by an independent model-run test.

**Class** Wrong answer, which makes clients delete files.

**Trigger** Plain use: share `Family Trip`, and run `serve webdav`.

**Got** `PROPFIND` succeeds and lists no files. `GET` of a stored file answers 404. `rclone sync "vault:Family Trip" DIR` deletes every file in `DIR`, and exits 0. After a `PUT` has opened the folder, `GET` returns old contents with 200. A `PUT` with `If-None-Match: *` displaces an existing file.

**Expected** The folder's current files.

**Cause** `parse_uri` in `crates/bucketlog/src/commands/files/webdav/mod.rs` uses `DavPath::from_uri`, which does not percent-decode. `run_request` refreshes `Family%20Trip`, which is no attachment. `Namespace::list_children` and `get_item` then treat the unopened folder as empty, instead of failing.

**Same mistake** Encoded names of the folder's parents; the refresh of `Destination`; every other use of an undecoded path; `webdav-move-onto-parent-removes-tree`.

**Repeats** 3 of 3. The control passes.

Similar public reports: stalwartlabs/stalwart 2036, nextcloud/server 5208.

**Fix** `parse_uri` decodes the path as the library does. An unopened folder still lists as empty, so each request must refresh the right one.

**Cost.** None.

**Test** `encoded_paths_and_unusual_headers_have_their_standard_meaning` in `tests/end_to_end/webdav.rs`.
