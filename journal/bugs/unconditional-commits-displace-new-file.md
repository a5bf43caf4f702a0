# Two requests that each need an absent path both succeed

Status: fixed. Rank 2. Found by an independent model-run test.

**Symptom** `MKCOL` beside a `PUT` with `If-None-Match`, and two `MOVE`s with `Overwrite: F` into a shared folder, both got 201. One file became a conflict copy.

**Cause** The records of a new directory and of a copy into another bucket had no condition, and that of a `PUT` did not include its ancestors.

**Fix** Both use `commit_whole_if`, and a conditional `PUT` fails if an ancestor has become a file. See [WebDAV commits](../webdav-commits.md).

**Cost.** [The design](../webdav-commits.md#costs-and-what-remains) lists the costs.

**Test** `new_directory_displaces_no_concurrent_file` and `strict_move_has_no_effect_after_a_change_of_its_source_or_of_another_buckets_destination` in `tests/files/shares/conditions.rs`.
