# A new profile uploaded an old copy of one shared folder to another

It was found by reading, during a fix of the sync state. Folder A had left its path, and folder B had taken it. A new profile synchronized a directory with A's files, and B's members got them.

**Cause.** A new profile has no bases for A. It infers those of a copy only from the vault's history and from B's.

**Fix.** In the first pass over a tree of a folder, or over a copy of one, `mark_possible_copies` gives a foreign base to each item that B does not know, if another folder has had its path. Such an item fails until the user moves it or names it in a `put`.
[A later fix](new-file-fails-in-folder-at-reused-path.md) exempts the directories that cannot be a copy of A.

**Cost.** At a path that two folders have had, the new and changed files of a copy of B fail too. A `put` whose destination is in the folder is not checked.

**Test.** `turns::folder_cases::old_copy_of_one_folder_stays_out_of_the_next_folder_at_its_path`
