# Deleting an application's own first blob blocks `rm` and `gc`

Status: fixed. Rank 3. Promises: F19, D1.

**Found by** an independent model-run test of the clients.

**Symptom.** An application appends blobs from `Vault::encrypt_blob` or `bucketlog append`, the bucket also gets files,
and the application deletes its first blob with `Bucket::delete`. Each device that has not cached that entry warns that
file metadata was deleted. Its `rm` discards the file but frees nothing, and `rm` and `gc` exit 1. Only a `gc` on a
device that has cached the entry ends this. After an import no device has, so `rm` and `gc` fail on all of them (seen
once).

**Cause.** `encrypt_for_members` (vault `files/blobs.rs`) marks the first blob as private, and `BodyKind::is_metadata`
makes later links list it. `Replica::apply_entries` takes the deleted entry for a lost record, at which `run_collection`
stops. A blob that is appended during an outage is private too.

**Fix.** A link marks up to 16 private blobs with empty runs, which d96856e ignores. A marked entry that is deleted is
no lost record. An unmarked one, as in a link of d96856e, still is.

**Failed attempts.** None.

**Cost.** 16 bytes per marked blob in a link.

**Test.** `deletion::deleted_private_blob_is_no_lost_record`.
