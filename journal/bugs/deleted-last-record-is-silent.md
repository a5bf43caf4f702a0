# Deletion of a vault's latest record went unnoticed

Status: fixed. Rank 2.

**Found by** an independent model-run test of the file commands.

**Symptom.** An application deleted the latest record with `Bucket::delete`. A new device read the previous contents
without a warning, and after its `gc` the first device did too.

**Cause.** Only a later trusted link showed that a deleted entry had been metadata.

**Fix.** The write ID of a metadata entry ends with a hash of its blob's hash. A deletion keeps both, so a scan checks
the header of each deleted entry that it meets.

**Failed attempts.** Rejected: the parity of the blob's length, which half of an application's own blobs share.

**Cost.** One request per deleted entry that no link covers. Entries that earlier releases wrote, or that an import
copied, have no mark; nothing in the log tells such a deleted entry from an application's blob.

**Test.** `files::new_device_reports_a_deleted_last_record_but_no_other_deleted_blob`.
