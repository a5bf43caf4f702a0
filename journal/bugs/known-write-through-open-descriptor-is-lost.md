# A write through an open descriptor is lost after `sync` has replaced the file

Status: fixed. Rank 2.

**Found by** an independent model-run test.

**Symptom.** A program appended to its open file after the replacement, and the write was in no file.

**Cause.** The replacement checked the contents, but not whether they could still change.

**Fix.** A file that gets no read lease (`F_SETLEASE`) has a writer, and is not replaced or removed. The check is repeated after the displacement, when no program can open the file any more. It needs one `unsafe` call, because neither rustix nor nix wraps it. The kernel does not tell for another user's file, or on NFS and SMB. A search of `/proc/*/fd` was rejected, because it misses mappings and other PID namespaces, and is too slow to repeat for each file. A pass waits up to 0.5 s for the writers to close.

**Cost.** Each replacement or removal takes a few more system calls, and a pass with an open file waits up to 0.5 s. That file stays outdated until it is closed. That was not measured.

**Test.** `turns::directory_cases::file_that_is_open_for_writing_keeps_its_later_writes`.
