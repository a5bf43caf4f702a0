# `rm` left a deleted name in the record of another file

Status: fixed. Rank 4. Promises: F19.

**Found by** an independent model-run test of the clients.

**Symptom.** If one pass stored a single small file and changed another path, `rm` of that path left its name, and a
link's target, readable.

**Cause.** `rm` kept each inline record whose write was restorable, and assumed that it names no other path.

**Fix.** It keeps such a record only if all versions with its number are of the file or its ancestors.

**Failed attempts.** None.

**Cost.** `rm` moves the other records' contents to a pack.

**Test.** `deletion::deletion_includes_the_inline_record_of_another_file_that_has_the_name`.
