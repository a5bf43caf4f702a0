# After a late `rm` and `put` of one path, the deletion was not named

An independent model-run test found it. A guest, a member or a session deleted a file in a partitioned bucket after an import, and stored its path again. The new bucket kept the deleted contents, and nothing said so.

**Cause.** `list_missing_deletions` dropped each path that the device had stored again.

**Fix.** It names those too, and says that the path has new contents. As with any late deletion, the new bucket keeps the deleted contents until the user repeats it. They can be in a conflict copy,
because the old bucket's collection has dropped what shows that the device had seen them.

**Cost.** None.

**Test.** `guest_names_all_late_files_and_deletions_of_renamed_and_rewritten_paths`.
