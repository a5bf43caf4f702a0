# A retried edit undid another device's revert

Status: fixed. Rank 1. Promises: S8, S7.

**Found by** an independent model-run test of the clients.

**Symptom.** An edit or removal was saved, the app crashed before the reply, and another device restored the earlier
text. The retry applied the edit again, without a conflict copy.

**Cause.** A retry was recognized by contents, and only if its base no longer matched. A removal had no ID. An editor
also kept its first base after it had saved.

**Fix.** Each commit has a signed ID. Replay keeps the last index of each editor in an edit table, which snapshots
include, and rejects a record whose index is not higher. A retry looks there first. After its first save, an editor's
base is its own version only.

**Failed attempts.** Rejected: a new operation, because d96856e skips an unknown one and its `gc` deletes the record;
and resending the stored ciphertext, which may use a revoked key and does not cover a restored profile or an import.

**Cost.** About 150 bytes and one signature per commit, and up to 110 KB per snapshot before compression. The ID and the
table use encodings that d96856e ignores. That release still applies a late record, and its snapshots drop the table; a
retry then searches the history.

**Test.** `queue::repeated_edit_does_not_undo_a_revert` and
`queue::editor_that_has_saved_keeps_a_revert_to_its_first_contents`.
