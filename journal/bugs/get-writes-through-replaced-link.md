# `get` writes through a restored link after a writer has replaced the stored link

Status: open. Rank 4. Promises: F17. A variant of [repeated-get-writes-through-restored-link](repeated-get-writes-through-restored-link.md), and no regression.

**Found by** an independent model-run test of that fix.

**Symptom.** `get` restores a link to a directory as `LOCAL`, a writer replaces the stored link with a file, and the same `get` is repeated. It writes the
file into the link's target, where an unrelated file becomes a conflict copy. The writer chooses the directory and the contents.

**Cause.** `run_get_pass` decides whether to follow `LOCAL` from the current version alone.

**Attempts.** If `LOCAL` is a link to a directory, `get` loaded the history, and refused if a version of the path is a link. The script and the vault's tests
passed with that, including a new test that failed without it. The change missed the deadline for code, and is not included. It would also refuse the user's
own link for such a path, unless `LOCAL` has a trailing slash. Rejected in design: always requiring that slash, which breaks every `get` into a linked directory.

**Test.** [An expected failure](../../tests/known-bugs/4-files/get-writes-through-replaced-link.py).
