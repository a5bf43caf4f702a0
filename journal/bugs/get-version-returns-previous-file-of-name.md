# Get version returns previous file of name

An independent model-run test found it. A number from the history of a renamed file restored the file that had had its name.

**Cause.** The lookup followed renames only if the path was absent at that version.

**Fix.** `History::list_tree` prefers the version of the file that has the name now. [The design](../file-identity.md) has the costs and the limits.

**Test.** `renames::version_of_a_renamed_file_is_its_own_although_another_file_had_the_name`
