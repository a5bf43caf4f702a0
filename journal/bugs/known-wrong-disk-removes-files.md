# `sync` of another disk without IDs removed all files

Status: fixed. Rank 1. Promises: F8.

**Found by** an independent model-run test of the file commands.

**Symptom.** One shared directory name sufficed.

**Cause.** The check refused only if every path was absent.

**Fix.** `sync` and `put` refuse such a directory or mount point if more files are missing than are unchanged or
renamed.

**Cost.** On FAT, FUSE and NFS, deleting most files takes `rm --keep-history`. Disks that share most files are still
confused.

**Test.** `other_disk_with_a_shared_directory_and_file_is_refused`, which fails without the fix.
