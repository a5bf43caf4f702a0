# After `import --roll-back`, one failed upload makes an idle device displace a later edit

Status: fixed. Rank 2. Promises: F4, F7, F10.

**Found by** a review of the file simulation's exemption for seed 7817.

**Symptom.** The first `sync` after the rollback cannot upload a file that the archive lacks. If another device then edits it, the next
`sync` gives the name to the unchanged old file. If another device stores and removes it, the file stays in `skipped`, and the directories
never become equal.

**Cause.** `remove_unknown_bases` dropped the base for good, although it can decide only from what the log has so far.

**Fix.** The state keeps such a base apart until the file is stored, and each pass decides again. The downloads of
undone-import-uses-stale-bases use the same map.

**Failed attempts.** The simulated user used to delete such a file. The first fix kept only the bases of scanned files; seed 25771
then failed with an unmounted disk.

**Cost.** One more kind of update in version 3 of the sync state.

**Test.** `switches::file_that_the_first_pass_after_a_rollback_skips_displaces_no_edit`,
`idle_device_whose_first_upload_after_a_rollback_fails_displaces_no_edit`, and seed 7817 without its exemption.
