# An old data directory is opened if no start count reveals it

Status: open. Rank 1. Promises: B3, W2, O7, O8.

**Found by** a review of the fix for [refused-old-directory-erases-extra-disk](refused-old-directory-erases-extra-disk.md) and
[old-directories-fork-without-ledger](old-directories-fork-without-ledger.md), of which it is the remainder.

**Symptom.** Theirs, if the provider has not yet run this release with its volume. The fork is also possible without extra directories, if the
configuration's directory is read-only or part of the old copy. By the code, if the run on the copy ends before the ledger answers, the volume then needs `accept-disk`.

**Cause.** No file that the provider can see records the later start.

**Fix.** None is known for the fork. The files and the peers' answers are those of an ordinary restart, which must not wait for the ledger (W5).

**Failed attempts.** The mount point and the start counts both need an earlier start of this release. Sparing the extra disks would need a read-only
replay before the ledger's check, which was not built.

**Test.** [An expected failure](../../tests/known-bugs/1-store/uncounted-old-directory.py), for the fork.
