# Members read an edit after a save through a temporary file and a move out of their folder

Status: fixed. Rank 1. An independent model-run test found it.

**Symptom.** A shared note is open. A WebDAV client saves it by a `MOVE` of a temporary file, and the user then moves it out of the folder. The next edit restored it for the members. A private note did not follow a later `mv` or `share`.

**Cause.** Such a save is a removal and a write in one record. `trace_path` took it for the file's end, and only that first removal was examined.

**Fix.** A record that replaces a file by a file is no removal. [Every later removal is checked](../moves-between-buckets.md), so after a `DELETE` and a `PUT` by the user the edit fails.

**Regression.** At first that included the replacement of the file's directory, so a private edit entered the share of the other directory. `edit_in_a_replaced_directory_enters_no_share_of_its_replacement` failed without the exception.

**Cost.** None.

**Test.** `documents::identity::edit_follows_its_file_after_a_save_through_a_temporary_file`, which failed without the fix.
