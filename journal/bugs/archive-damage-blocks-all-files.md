# One damaged blob made every file of an archive unreadable

Status: fixed. Rank 1. Promises: X6, B11.

**Found by** an independent model-run test of export and import.

**Symptom.** `get --archive` exited 3 for all files after one bit flipped in another file's pack. `import` could not skip the blob
either.

**Cause.** Replay failed at any entry that it scanned, and `Archive::open` at any damaged policy, delete or collapse blob.

**Fix.** An archive reports damaged blobs one by one. Replay passes over one whose own authenticated header shows a pack or an
appended blob. For any other, the SDK fails unless `allow_damage` was called, and the CLI restores what it can and then exits 3.
Blobs that only a damaged entry deletes read as damaged, and not as deleted. `import --allow-missing` skips damaged blobs.

**Failed attempts.** None. Judging a blob by the parity of its length was rejected, since lengths mean nothing in version 1.
Skipping silently would return an old version when the last record is damaged.

**Cost.** None for intact archives. Damage to the 135 bytes that frame an entry is a separate bug:
[archive-frame-damage](archive-frame-damage.md).

**Test.** `each_damaged_blob_leaves_other_files_readable_and_no_listing_silently_wrong` damages every blob in turn. It and
`import_skips_a_damaged_blob_only_on_request` fail with d96856e.
