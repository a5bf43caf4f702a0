# One late write below a new shared folder kept a session from copying its other files

Status: fixed. Rank 1. Found by an independent model-run test of [the copy of late writes](known-partitioned-bucket-saves-after-import.md). It was never released.

**Cause.** A private file must not enter a folder that the new vault has at its path. That check failed the whole group of files, and all were then recorded as handled.

**Fix.** Such paths form their own group.

**Cost.** None.

**Test.** `late_write_below_a_later_share_keeps_no_other_file_from_being_copied`. Only the finder's script was seen failing.
