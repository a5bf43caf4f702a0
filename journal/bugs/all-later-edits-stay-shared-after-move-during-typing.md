# `rename_tree` succeeded although the note stayed in its shared folder

An independent model-run test found it. Another device saved the note during the move, and the members read all its later edits.

**Cause.** A save between the move's copy and its removal keeps the source. `mv` and WebDAV report that, but the bindings dropped the report.

**Fix.** Their `rename_tree` fails with the file's path if a move between two buckets has kept one. Repeating the move was not built, because continuous typing could outrun it.

**Cost.** With an edit every 20 ms, all 25 moves of the report failed.

**Test.** `documents::identity::move_out_of_a_shared_folder_reports_a_file_that_was_saved_meanwhile` covers the check, but not the bindings' call of it.
