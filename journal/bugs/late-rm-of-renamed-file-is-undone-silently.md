# A late `rm` of a renamed file was neither copied nor named

An independent model-run test found it. A guest, a member or a session ran `mv secret renamed` and `rm renamed` in a partitioned bucket after an import. The new bucket had `secret`, and nothing said so.

**Cause.** The device recorded only the hash of the deleted file's last path, which the new bucket lacked.

**Fix.** It also records the other paths whose versions the deletion discards. Such a path is named if it exists in the new bucket and not in the old one, because another file may have taken it.

**Failed attempt.** Taking those paths from the record's operations missed them, because one operation can discard them through an ancestor.

**Cost.** Those paths count toward the 256 deletions that a device records for each bucket.

**Tests.** `late_deletion_of_a_renamed_file_is_named_by_its_former_path` and `guest_names_all_late_files_and_deletions_of_renamed_and_rewritten_paths`.
