# Undoing a second import leaves a shared folder that a retired device has accepted, although the replaced vault has it

Status: fixed. Rank 4. Found by an independent model-run test.

**Symptom.** An import creates bucket 1. A tablet accepts a folder, and is revoked without `--with-enrolled`. A second import creates bucket 2. `switch --bucket-index 1` leaves the folder with a warning, although buckets 1 and 2 both have it. The next `sync` removes its local files. The folder's owner keeps them.

Repeating a finished `import` after `delete-bucket` of the old bucket leaves the folder too (seen once).

**Cause.** `Namespace::leave_reattached_folders` (bucketlog-files/src/namespace/sharing/revocation.rs) counts every vault that names this one as its successor. That includes bucket 0, which precedes the acceptance.

**Repeats** 3 of 3, and the control passes. It is a regression of 45f9d274, and 0.4 passes.

**Fix.** The ledger records the source of the latest commit to each bucket, and the comparison uses only that vault. The buckets' indexes cannot show it, because a switch can go in either direction.
Without a record, as after a commit of release 0.4, every predecessor counts as before.

The repeated import after `delete-bucket` is unchanged, and is the documented case of an unreadable vault: a repeat is also how an interrupted import leaves a thief's folder.

**Cost.** One row for each replacing bucket, and one ledger query.

**Test** `tests/known-bugs/fixed/switch-back-leaves-folder-of-retired-device.py`, which was the expected failure.
