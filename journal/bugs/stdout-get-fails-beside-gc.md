# `get FILE -` and `read_file` report a current file as deleted beside `gc`

Status: fixed. Rank 4. Promises: F20.

**Found by** an independent model-run test of the clients.

**Symptom.** Another device replaces a small file and runs `gc --keep 0` during the read. The read names no version and
has written nothing, but exits 1 with "the contents of version N were deleted".

**Cause.** `Vault::read_versioned_file` and `stream_file` (vault `files/contents.rs`) do not look the path up again
after `ContentDeleted`, as `run_get` does.

**Fix.** A read without a version starts again if its version is no longer the last one and it has written nothing.

**Failed attempts.** None.

**Cost.** None.

**Test.** `overlap::read_of_the_current_version_follows_a_replacement_and_a_collection`.
