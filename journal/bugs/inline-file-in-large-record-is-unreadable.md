# A small file that is stored together with many removals can never be read

Status: fixed. Rank 1. Promises: F1, F7, B2.

**Found by** an independent model-run test of the clients.

**Symptom.** The user deletes a directory of 15,000 files, such as `node_modules`, and creates or edits one file of up
to 16 KiB. `sync` exits 0. Every read of that file then fails with "entry N is not valid file data: it is not a frame of
at most 1044480 bytes". Further `sync`, `put` and `gc` on the writer exit 0 and do not repair it. If another device then
runs `rm --keep-history` on it, `sync` unlinks the last readable copy (seen once).

**Cause.** `Pass::read_files` (vault `files/tree/read.rs`) inlines the only uploaded file, however many other changes
the record has. `decode_pack` (vault-core `replica.rs`) decompresses at most `PACK_BYTES`, and ignores the parts of a
record. By reading: `chmod -R` or new times cause the same; if the record has parts, a compaction deletes them; and
`find_unrestorable_paths` counts the local file as restorable.

**Fix.** A record of more than 64 changes and chunks has no inline file. `decode_pack` reads a whole record with its
parts, so the files that d96856e has stored in this way are readable, unless its `gc` has deleted the parts.

**Failed attempts.** None.

**Cost.** One more entry for such a commit.

**Test.** `guests::inline_chunk_of_a_long_record_is_readable_and_survives_a_collection`. Since 0.4, writers no longer avoid such records.
