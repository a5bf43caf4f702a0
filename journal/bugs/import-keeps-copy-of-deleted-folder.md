# An import beside `rm` of a shared folder keeps a copy of it

Status: open. Rank 2. Found by an independent model-run test.

**Symptom:** Both exit 0. A `detached` bucket holds the folder's 169,026 live bytes, and is paid for. The script suspends the command after each network send in turn with `harness/sweep.py`, which needs strace.

**Cause:** By reading: `import_shares` (commands/import.rs) checks the attachment once. `rm` then deletes the folder's buckets, and `import_with_check` takes the closed source for a lost one (`is_closed` skips its checks) and commits a new bucket.

**Repeats:** 4 of 4. Also in 0.4. The control passes.

**Test** `tests/known-bugs/2-sharing/import-keeps-copy-of-deleted-folder.py`, an expected failure.
