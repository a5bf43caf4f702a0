# Rm of directory cuts history of moved file

An independent model-run test found it. `rm` of an empty directory detached a file that had passed through it from its earlier versions.

**Cause.** A compaction dropped a link once one of its ends had no restorable version.

**Fix.** It also keeps each link that leads a restorable version to a kept path. [The design](../file-identity.md) has the costs and the limits.

**Test.** `renames::deletion_of_a_directory_keeps_the_history_of_files_that_have_left_it`
