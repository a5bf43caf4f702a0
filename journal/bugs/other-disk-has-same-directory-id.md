# Another ext4 disk or an older image was taken for the original

Status: fixed. Rank 1. Promises: F8, F9, F4.

**Found by** an independent model-run test of the file commands.

**Symptom.** `sync` removed files and reverted edits.

**Cause.** Both had the same inode number and creation time.

**Fix.** The ID includes `f_fsid` on ext4. A base records a change time, and a difference with only earlier change times
makes the directory a copy.

**Cost.** Sync state format 3. A backward clock step can make a directory count as a copy. A write to the image before
`sync` can hide the evidence.

**Test.** `older_image_of_the_directory_reverts_and_removes_nothing`, which fails without the fix.
