# A `PUT` with `If-Match` makes a conflict copy of the expected contents

Status: fixed. Rank 4. Found by an independent model-run test.

**Symptom** Another device saved the same contents during the upload. The `PUT` succeeded and left a conflict copy.

**Cause** The condition compared contents, and the record named the earlier version as its base.

**Fix** Each attempt takes the version that the condition has accepted as its base.

**Cost.** None.

**Test** `conditional_write_replaces_a_later_version_with_the_expected_contents` in `tests/files/shares/conditions.rs`.
