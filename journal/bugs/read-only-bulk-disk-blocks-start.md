# A provider cannot start while one bulk disk is read-only

Status: fixed.

**Found by** an independent model-run test.

**Symptom.** Every start exited with `Read-only file system`.

**Cause.** The lock of `disk-id` opened that file for writing, and the activation synced each disk's journal directory.

**Fix.** The lock falls back to a read-only descriptor. The activation ignores a bulk disk's write errors unless it must remove a replaced segment. An `EIO` for `disk-id` still refuses the start, because the disk's identity is then unknown.

**Cost.** None.

**Test.** `spill::read_only_bulk_disk_prevents_no_start`. Only the report's script covers the lock, which needs a read-only mount.
