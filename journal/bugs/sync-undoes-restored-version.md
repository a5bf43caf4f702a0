# `sync` silently undoes `get --version` if the device never synchronized that version

Status: fixed. Rank 2. Promises: F4, F3.

**Found by** an independent model-run test of the clients.

**Symptom.** The desktop stores a good version and then a damaged one. The laptop, which has not synchronized since,
restores the good one with `get --version` into its directory and runs `sync`. That replaces it with the damaged one,
with exit 0 and no copy. If the laptop has synchronized first, the restore is stored. The version stays in the history.

**Cause.** `infer_bases` (vault `files/tree/bases.rs`) takes a file with the contents and time of an unsynced version
for an outdated download, although the path has `Intent::RestoredVersion`.

**Fix.** Outside a copy, no base is inferred for the contents that `get --version` has written.

**Failed attempts.** None.

**Cost.** None.

**Test.** `bases::restored_version_that_the_device_never_synchronized_is_stored`.
