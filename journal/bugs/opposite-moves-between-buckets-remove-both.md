# Opposite moves between two buckets remove both files

Status: fixed. Rank 2. Found by an independent model-run test.

**Symptom** Two devices moved `N` to `S/N` and `S/N` to `N` at once, where `S` is a shared folder. Neither path remained.

**Cause** The copy skipped a destination that already had the contents, so each move removed the version on which the other relied.

**Fix** A rename between buckets gives each path of its destination a new version. A move removes only the versions that it has copied, so one of the two removals is outdated.

**Cost.** The repeat of an interrupted rename between buckets takes one more record.

**Test** `opposite_renames_between_buckets_leave_a_file` in `tests/files/shares/conditions.rs`.
