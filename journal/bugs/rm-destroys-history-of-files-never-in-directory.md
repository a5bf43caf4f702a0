# Rm destroys history of files never in directory

An independent model-run test found it. `sync` took one moved file for the rename of its directory, and `rm` of the new directory destroyed the versions of the other files.

**Cause.** `list_renames` paired two directories if one child had moved, and the link applied to all descendants.

**Fix.** `sync` pairs directories only if every file that the source ever had has moved. A stored link whose record removed a file without a counterpart applies only to the files that have one. [The design](../file-identity.md) has the costs and the limits.

**Test.** `renames::sync_renames_a_directory_only_if_all_its_files_have_moved` and `renames::stored_rename_of_a_directory_applies_only_to_the_files_that_have_moved`
