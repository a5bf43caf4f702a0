# A salvage replaced an archive that had more of a shared folder

An independent model-run test found this. `export --salvage --allow-missing` from a lagging primary overwrote the last copy of a folder's file.

**Cause.** Only the vault's part was compared with the existing file.

**Fix.** `FinishedArchive::commit` applies the same rule to each folder of the existing file. Only a fresh export that has listed the folders may omit one, so `export_archive`, which lists none, no longer replaces a file that has any.

**Cost.** An export over an existing file opens that file's folders, and can refuse to replace it. That was not measured.

**Test.** `archive_shares::salvage_replaces_no_archive_with_a_longer_folder`.
