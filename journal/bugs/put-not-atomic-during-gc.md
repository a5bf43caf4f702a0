# A `put` became visible in parts during a collection

Status: fixed. Rank 2. Promises: F15, F20, F3.

**Found by** an independent model-run test of the clients.

**Symptom.** One version had the new tree without the file whose reused chunk was deleted.

**Cause.** The writer and replay dropped single writes and applied the rest.

**Fix.** The record has a commit ID, with which replay rejects all of it if a write names a closed pack. The writer omits
single writes only if the providers have refused their packs.

**Failed attempts.** None of its own; see [late-upload-reverts-later-edit](late-upload-reverts-later-edit.md).

**Cost.** The whole record is sent again. Until the retry, a device on d96856e still sees the other writes.

**Test.** `commits::put_is_one_version_although_a_reused_chunk_is_deleted_meanwhile`.
