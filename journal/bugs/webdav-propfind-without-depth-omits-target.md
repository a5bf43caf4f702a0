# A WebDAV `PROPFIND` without `Depth` omits its target

Status: fixed. Rank 4. Found by an independent model-run test.

**Class** wrong listing.

**Trigger** Plain use: `PROPFIND` of an existing file, without the optional header.

**Got** 207 with an empty multistatus.

**Expected** The file's properties, or an error.

**Cause** `handle_propfind` of `dav-server` omits the target in that case. `run_request` (commands/files/webdav/mod.rs) supplies no `Depth`.

**Same mistake** A directory is listed without itself.

**Repeats** 3 of 3. The control passes.

**Fix** A missing `Depth` means 1, which keeps the earlier listing and adds its target.

**Cost.** None.

**Test** `encoded_paths_and_unusual_headers_have_their_standard_meaning` in `tests/end_to_end/webdav.rs`.
