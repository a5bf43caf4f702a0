# After an undone import, a download that was only touched takes the name from a later edit

Status: fixed. Rank 2. Promises: F4, F7.

**Found by** an independent model-run test of the import and file fixes.

**Symptom.** As in undone-import-uses-stale-bases, but the idle device has run `touch` on the file.

**Cause.** A base of another log counted only for a file with its time. That guarded against a base which that log had not updated since.

**Fix.** Equal contents suffice. Each download passes to another log only once, so no outdated one does.

**Failed attempts.** Dropping the time alone reverts an edit that equals such an outdated download.

**Cost.** A change of log rewrites both states.

**Test.** `switches::touched_download_from_an_undone_import_displaces_no_edit` and
`edit_that_equals_an_outdated_download_of_another_bucket_is_stored`.
