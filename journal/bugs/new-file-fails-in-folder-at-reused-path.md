# New files cannot be synchronized to a folder at a reused path

Status: open. Rank 3. Found by an independent model-run test.
**Symptom.** A profile's directory is fully synchronized and has no copy of the earlier folder. A file that is new in the later folder's directory before its first pass fails in every `sync`, with "it was changed outside this shared folder". `put DIRECTORY Trip` then fails too, so each file needs its own `put`. The first `sync DIRECTORY Trip/photos` of any unrelated directory fails likewise. Nothing is lost.
**Cause.** `mark_possible_copies` applies to every unsynchronized root, not only to copies. New in 897beb75; bin-start passes. The journal's cost names only "a copy of B", and says that such a `put` is not checked.

**Test** `tests/known-bugs/3-files/new-file-fails-in-folder-at-reused-path.py`, an expected failure.
