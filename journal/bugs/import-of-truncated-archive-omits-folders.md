# `import` of a truncated archive silently omitted every shared folder

An independent model-run test found this. Without its table of parts, the file looked like the archive of a vault alone.

**Cause.** `import` iterated over the file's parts.

**Fix.** It also lists the folders that the archived vault has, and exits 3 with the names of the missing ones, unless the ledger shows them deleted or `--allow-missing` is given. It does not search a truncated file for intact parts.

**Cost.** An import replays the metadata of the archived vault, and asks the ledger about each folder that the file lacks. That was not measured.

**Test.** `archive_shares::import_of_a_truncated_archive_names_the_missing_folder`.
