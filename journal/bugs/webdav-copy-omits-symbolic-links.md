# A WebDAV `COPY` of a directory answers 201 and omits its symbolic links

Status: fixed. Rank 2. Found by an independent model-run test.

**Class** false success.

**Trigger** Plain use: `COPY` of a tree that `put` has stored with a link.

**Got** 201, and the copy lacks the link. The server hides links, so the client cannot notice.

**Expected** A complete copy.

**Cause** `do_copy` of `dav-server` copies what `VaultFileSystem::read_dir` lists, instead of one `copy_tree`.

**Same mistake** None found.

**Repeats** 3 of 3. The control passes.

**Fix** A `COPY` is one call of `Namespace::copy_tree_if`. See [the design](../webdav-commits.md).

**Cost.** [The design](../webdav-commits.md#costs-and-what-remains) lists the costs.

**Test** `copy_and_move_replace_their_destination_in_one_record` in `tests/end_to_end/webdav.rs`.
