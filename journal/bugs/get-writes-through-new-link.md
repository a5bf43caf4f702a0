# `get` wrote through a link that appeared during the download

Status: fixed. Rank 1. Promises: F17.

**Found by** an independent model-run test of the file commands.

**Symptom.** A subdirectory of the target was replaced by a link, and the remaining files were created outside the
target.

**Cause.** Only the scan refused links. Every later rename, removal, `chmod` and read resolved the whole path again.

**Fix.** They open the file or its parent with `openat2` and `RESOLVE_NO_SYMLINKS`, and act relative to that descriptor.

**Failed attempts.** Opening each ancestor with `O_NOFOLLOW` was rejected: it takes two system calls per path component
and file.

**Cost.** The file commands need Linux 5.6.

**Test.** `directory_that_becomes_a_link_before_any_disk_step_is_not_followed`. Without the flag, the outside directory
changes.
