# Removing a parent's ignore file uploads ignored files to a shared folder

Status: fixed. Rank 2.

**Found by** an independent model-run test.

**Symptom.** `sync` applied another device's removal of the ignore file, and then uploaded `server.key` to the members.

**Cause.** The vault's pass did not look into shared folders for paths that need the rule.

**Fix.** Before it removes an ignore file, it scans the shared folders below that.

**Cost.** The removal of an ignore file takes a scan of the shared folders below it. That was not measured.

**Test.** `turns::folder_cases::removed_ignore_file_stays_while_a_folder_needs_it`.
