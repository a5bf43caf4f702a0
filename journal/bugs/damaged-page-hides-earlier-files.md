# After any `rm`, one flipped bit in an archive hides all earlier files

Status: fixed. Rank 3. Promises: X6, docs/reference/archives.md ("Headers and file metadata are stored twice, and one intact copy suffices"). It is a remaining trigger of `damaged-key-entry-hides-later-files`.

**Found by** an independent model-run test of the fixes in 7f295ba.

**Symptom.** The owner stores nine files, removes one with `rm`, and exports. One bit flips in an entry of about 1 KB. `get / --archive` exits 3 and restores none of the eight
files, although their packs are intact. The same happens after `gc`. Without the `rm`, no flip affects more than one file. If the archive is the only copy, those files are lost.

**Cause.** `rm` and `gc` write a compaction and delete the earlier records, so its *pages* hold the only copy of names and chunk locations. `is_copied` in
`bucketlog-proof/src/file/archive/copies.rs` copies only blobs of even length, and a page's length is odd. By the code, the *parts* of a large record are not copied either.
Entries that 678d78e wrote have no such padding: in a separate run, 3 of its 4 records were not copied and a flip hid their file, while its packs of even length were stored twice. d96856e has no copies at all.

**Fix.** The format lets the exporter choose which blobs to copy, and `verify` checks each copy against its hash. `export` opens each header and copies every entry of files except packs.

**Failed attempts.** None.

**Cost.** The export reads the first 4 KiB of each blob again. Snapshots take twice their space. An SDK program gets these copies only from `export_with_metadata`.

**Test.** `damaged_key_entry_or_page_leaves_the_files_readable` failed without the fix.
