# In a ledger outage, a salvage silently omitted a folder that another device had shared

An independent model-run test found this. The export exited 0 without a word on the folder.

**Cause.** Without the ledger, the list of folders came from the cached vault.

**Fix.** A salvage also lists the folders in the vault that it has just archived. A folder that the profile has never opened cannot be read without the ledger, so the export then names it and exits 4, or warns with `--allow-missing`.

**Cost.** A salvage replays the metadata of the vault that it has archived, and waits up to 3 s for the ledger for each further folder. That was not measured.

**Test.** `archive_shares::salvage_in_a_ledger_outage_names_a_folder_that_another_device_has_shared`.
