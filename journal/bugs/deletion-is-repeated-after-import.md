# A saved deletion ran again after an import, and deleted a later file

An independent model-run test found it. A device's `rm` was saved, but the replies were lost. The owner imported the bucket and stored a new file at that path. The device repeated
the deletion in the new bucket. Likewise, `write_file` was saved twice, and a saved `rename_tree` failed with `NotFound`. Release 0.4 has the repeated `rm` too.

**Cause.** `recover_share` and `run_on_current_bucket` repeated the whole operation after `Unavailable` or `BucketReplaced`, although the import may have copied its record.

**Fix.** The failure of a removal, a rename, a copy or a `write_file` whose record may be saved is an `Unavailable` error for which `FileError::is_unconfirmed_change` is true.
So is an outage or an import during the collection that follows a saved removal. Both callers still switch to the successor, but then return that error. Syncs and queued edits repeat as before.

**Cost.** Such an operation needs a repeat by its caller, also if the import lacks its record. A repeated `rm` finishes the collection.

**Tests.** `tests/known-bugs/fixed/deletion-is-repeated-after-import.py`, which failed for both a device and a member without the fix.
`deletion_whose_removal_is_saved_is_not_repeatable_after_an_import` and `change_without_a_reply_is_not_repeatable` check the errors.
