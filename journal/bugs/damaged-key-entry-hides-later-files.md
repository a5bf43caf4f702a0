# A damaged key entry hides an archive's later files

Status: fixed. Rank 3. Promises: X6.

**Found by** an independent model-run test of export and import.

**Symptom.** One bit flips in the entry that `grant` or `revoke` wrote. The files that were stored afterwards cannot be read from
the archive, and the commands exit 3.

**Cause.** That entry holds the only copy of the file key of the later records.

**Fix.** The [copies of the frames](archive-frame-damage.md) include the blobs of metadata entries, which the exporter
identifies by their headers.

**Failed attempts.** Selecting them by their even length, without a key, [missed pages](damaged-page-hides-earlier-files.md).

**Cost.** File metadata takes twice its space in an archive. That includes files of up to 64 KiB that are stored inside their record.

**Test.** `damaged_key_entry_or_page_leaves_the_files_readable` failed without the fix.
