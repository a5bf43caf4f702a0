# After an undone import, a file that is unchanged since its upload takes the name from a later edit

Status: fixed. Rank 2. Promises: F4.

**Found by** an independent model-run test of the late fixes.

**Symptom.** A device uploads a file to an imported bucket, and another device edits it. After `switch --bucket-index 0` both synchronize, the
editor first. The idle device uploads its old contents again, and the edit becomes a conflict copy.

**Cause.** Only downloaded bases passed to another log, so the upload counted as a new edit there.

**Fix.** Uploaded bases pass too, but only decide a conflict, and only if the log has no version with their contents. As after a rollback, an
edit with a later time keeps the name.

**Failed attempts.** None. undone-import-uses-stale-bases rejects treating uploads like downloads.

**Cost.** A reserved version number in version 3 of the sync state. Times decide such a conflict.
See also [touch-after-later-edit-takes-name](touch-after-later-edit-takes-name.md).

**Test.** `switches::upload_to_an_undone_import_displaces_no_later_edit`. `upload_to_an_undone_import_displaces_an_earlier_edit` covers the
opposite order, and also passes without the fix.
