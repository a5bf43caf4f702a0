# A file was read in the middle of one `write`

Status: fixed. Rank 2. Promises: F1, F12.

**Found by** an independent model-run test of the file commands, by reading.

**Symptom.** `read_chunk` returned old contents from the end of a file that one `write` of 64 MiB was overwriting. By
reading, `sync` would cache that hash if the `write` lasted over 3 s, and never store the rest.

**Cause.** A `write` sets the file's times when it starts, and on ext4 a read does not wait for it.

**Fix.** `wait_for_writes` precedes each read. It calls `lseek` with `SEEK_DATA`, which takes the inode's lock. That was
run on ext4 only.

**Failed attempts.** None.

**Cost.** One system call per chunk.

**Test.** `read::tests::read_includes_a_write_that_started_before_the_scan`.
