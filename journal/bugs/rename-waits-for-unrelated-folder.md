# Renaming a private note waited 25 s for an unrelated shared folder whose providers were down

An independent model-run test found it. The note had left a healthy folder and had a queued edit, and another edit was queued in the unreachable folder.

**Cause.** `flush_moved_edits` flushed all folders, and filtered the results afterwards.

**Fix.** It flushes only the buckets through which the moved edits of its trees pass.

**Cost.** A removal or rename lists the queued edits again after each flush of a moved one. That was not measured.

**Test.** `documents::identity::rename_of_a_document_that_has_left_a_shared_folder_flushes_no_other_folder`
