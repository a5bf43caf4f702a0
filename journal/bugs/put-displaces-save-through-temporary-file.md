# `put` of an unchanged file displaced a save through a temporary file

Status: fixed. Rank 3. Promise: F4. An independent model-run test saw it twice.

**Symptom.** `put` stores a file. The same profile's WebDAV server then replaces it, with a `MOVE` over it, or with a `PUT` after a `MOVE` or `DELETE` of it. A `put` of the unchanged local file made the newer text a conflict copy.

**Cause.** A removal or rename drops the path's bases from the put state, so that the next `put` stores the file again. That also applied once the path had other contents.

**Fix.** A replaced destination keeps its bases. In the other cases, `recover_lost_bases` finds the file's base among the restorable versions. `put` lists the file as outdated.

**Wrong guess.** At first any version counted, so `put` skipped a file whose only copy `rm` had deleted. `put_stores_a_deleted_file_again_although_its_path_has_other_contents` covers that.

**Cost.** None.

**Test.** `turns::folder_cases::put_of_an_unchanged_file_keeps_a_save_through_a_temporary_file`, which failed without the fix.
