# `get` writes through a restored link after a writer has replaced the stored link

Status: fixed. Rank 4. Promises: F17. A variant of [repeated-get-writes-through-restored-link](repeated-get-writes-through-restored-link.md), and no regression.

**Found by** an independent model-run test of that fix.

**Symptom.** `get` restores a link to a directory as `LOCAL`, a writer replaces the stored link with a file, and the same `get` is repeated. It writes the
file into the link's target, where an unrelated file becomes a conflict copy. The writer chooses the directory and the contents.

**Cause.** `run_get_pass` decides whether to follow `LOCAL` from the current version alone.

**Fix.** Only the user's argument decides: `get` follows a link `LOCAL` if it ends with a slash, and otherwise never. By reading, the bug also applied
if the writer replaced the link with a directory, whose whole tree then went into the link's target. `get` of a directory now refuses a link.

**Failed attempts.** Refusing only if a version of the path is a link passed the tests. It still lets the writers decide, since `rm` deletes that version.
The slash had been rejected earlier for its cost.

**Cost.** A `get` into a linked directory needs the slash. The error says so.

**Test.** `bases::get_does_not_write_through_a_restored_link_that_a_writer_has_replaced`, which failed without the fix.
