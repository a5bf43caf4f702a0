# A new note missed a rename of its directory inside a shared folder, and members read it after the directory had moved out

An independent model-run test found it. After a restart, `create_document("trip/drafts/note")` preceded any listing of the shared folder. The session renamed `trip/drafts` to `trip/old`, and moved that to `private`.
The first edit was saved as `trip/drafts/note`.

**Cause.** Without the folder's catalog, the editor has no version from which to follow renames. An earlier fix took one from a stored move of the original path, and a rename within one bucket stores no move.

**Fix.** The editor's state has the time at which it was opened. `estimate_version` selects the last version of the note's ancestors before that time, and the ordinary resolution continues there. That also covers other tabs and devices.

**Limit.** It compares clocks. Another device's rename is missed if its clock lags by more than the time since `create_document`.

**Cost.** [The design](../moves-between-buckets.md#costs) lists the costs.

**Test.** `documents::identity::document_created_before_its_shared_folder_is_open_follows_a_rename_in_it`
