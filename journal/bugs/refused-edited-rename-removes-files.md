# In a nearly full bucket, a file that was renamed and edited is stored as a removal

Status: fixed. Rank 3. Promises: F15, F12. It is another trigger of journal/bugs/refused-rename-removes-files.md.

**Found by** an independent model-run test of the fixes to files.

**Symptom.** A directory with three files of 200 KB is renamed, and a few bytes are appended to each. 100 KB are free. `put` exits 1
and stores no file under the new name, but removes all three under the old one. Other devices then delete them, and have the files under
neither name. The old versions stay in the history until `gc --keep 0`. d96856e does the same.

**Cause.** `Pass::upload_files` (vault `files/tree/push.rs`) drops each file that exceeds the free space with `fail_path`, and
`commit_plan` still commits the plan's removals. 6efc109 keeps a rename whole only if the record itself is refused. docs/reference/files.md says
that a command finishes all other paths, so this may be accepted, but such removals free no quota.

**Fix.** If an upload fails, `postpone_removals` fails the removal of each file that has its name, or between half and
twice its length. A file that got another name and a very different length is not recognized.

**Failed attempts.** Rejected: holding back all removals, so that one oversized file would stop every deletion.

**Cost.** An unrelated removal of such a file waits too. `rm` still works.

**Test.** `commits::rename_of_an_edited_file_that_does_not_fit_removes_nothing`.
