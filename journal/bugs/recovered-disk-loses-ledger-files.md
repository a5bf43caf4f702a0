# A ledger node discarded intact files after its disk had recovered

Status: fixed. Rank 4. Promises: L5.

**Found by** a model-run review of the fix for [transient-eio-discards-intact-logs](transient-eio-discards-intact-logs.md).

**Symptom.** After a disk outage beside a running majority, the node set its files aside and copied the whole state, with less redundancy meanwhile.

**Cause.** It decided while the disk was down, and acted once the disk was writable.

**Fix.** It reads the files again just before it moves them, except after an accepted loss.

**Failed attempts.** None.

**Cost.** One more read of the files. They are still replaced if reads keep failing while writes succeed.

**Test.** `node_keeps_files_that_are_readable_once_its_disk_is_writable`, which fails without the fix.
