# `import` called a complete archive truncated

An independent model-run test found it, as a regression of the check for missing shared folders. If the bucket of an attached folder was deleted before the export,
`import --roll-back` and an import on another network exited 3.

**Cause.** In those two cases the ledger cannot tell whether the folder existed at the export, and the import assumed that it did.

**Fix.** If the folder has no open bucket, the import fails only if the file does not end as an export ends it, and otherwise warns. A file that is cut exactly at the end of the vault's archive, or of its trailer, gets only that warning.

**Cost.** An import reads the end of the file if a folder is missing. That was not measured.

**Test.** `archive_shares::import_accepts_an_archive_without_a_folder_that_was_deleted_before_the_export`
