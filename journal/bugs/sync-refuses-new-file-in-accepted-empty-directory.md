# `sync` stored no new file in a folder that was accepted at an empty directory

An independent model-run test found it, as a regression of the rule that keeps private changes out of shared folders. Each pass exited 1.

**Cause.** The directory's base from the vault was foreign in the folder, and so was every addition below it.

**Fix.** If that is the tree's only base, and the vault still has that version of the directory, the folder starts without bases. As at a new path, it then also gets files that were created locally before `accept`.

**Cost.** None.

**Test.** `folder_cases::new_file_enters_a_folder_only_if_its_empty_directory_was_accepted`
