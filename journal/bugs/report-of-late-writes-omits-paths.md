# A command's only report of late writes omitted all paths after the 20th

An independent model-run test found it. A guest stored 30 large files in a partitioned bucket after an import. One error named 20 of them, and no command named the others.

**Cause.** `FileError::format_paths` truncated the list, but all paths counted as reported.

**Fix.** The error names every path.

**Cost.** The message can be long.

**Test.** `guest_names_all_late_files_and_deletions_of_renamed_and_rewritten_paths`.
