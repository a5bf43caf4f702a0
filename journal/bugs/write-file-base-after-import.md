# After an import, `write_file` replaced an unseen edit

Status: fixed. Rank 1. Promises: S7.

**Found by** an independent model-run test of the clients.

**Symptom.** Another device's edit got the number of the caller's base, and was replaced without a conflict copy.

**Cause.** A base was a bare sequence number, which a rollback reuses.

**Fix.** A base is a `FileVersion`: the number and a hash of the contents.

**Failed attempts.** Rejected: a hash in the high bits of the number, which would silently break comparisons with
`Item::version`.

**Cost.** Programs that treat the base as a `u64` no longer compile.

**Test.** `queue::base_from_before_an_import_hides_no_conflict`.
