# `put` removes the files of a directory that has moved out and is synchronized

Status: fixed. Rank 2.

**Found by** an independent model-run test.

**Symptom.** `put source` removed the files of the former `source/notes`, and the next `sync` removed them from the moved directory.

**Cause.** The enclosing state took the directory's absence for a deletion.

**Fix.** An absent directory loses its bases if `sync` last used the same inode at another path. Before that `sync`, the profile cannot know of the move.

**Cost.** For an absent directory, a pass also reads the profile's list of synchronized directories. That was not measured.

**Test.** `turns::directory_cases::directory_that_is_synchronized_at_a_new_path_is_not_removed`.
