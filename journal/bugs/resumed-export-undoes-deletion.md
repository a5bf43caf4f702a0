# Importing a resumed export made deleted blobs live again

Status: fixed. Rank 2. Promises: X7, X2, F19.

**Found by** an independent model-run test of imports.

**Symptom.** A deleted file's packs used quota in the new bucket, and `gc` could not free them.

**Cause.** The archive kept blobs from before their deletion, which only a collapse entry recorded, and that was
imported as an empty delete entry.

**Fix.** The import first collects the runs of all collapse entries, and copies every entry inside one as collapsed.

**Failed attempts.** The test also showed that the first version of the commit point failed on a bucket whose entry 0 is
collapsed, because it asked for that entry's proof.

**Cost.** One more read of the archive, before anything is paid.

**Test.** `import_of_a_resumed_export_keeps_a_deletion_that_only_a_collapse_entry_records`. It was not run without the
fix; the reproduction script shows the symptom on d96856e.
