# After a `gc` by d96856e during an autosave, old and upgraded devices had different files

Status: fixed. Rank 2. Promises: F4, F6, F7.

**Found by** an independent model-run test of the clients.

**Symptom.** The upgraded device deleted the note. The old one kept it, and its next `gc` restored it on all devices.
There was no fault.

**Cause.** The old snapshot dropped the edit table, and upgraded devices rejected each commit that had not seen that
snapshot. The writer repeated it. d96856e applied the first record, so the two sides had different version numbers.

**Fix.** Only the table's own evictions reject a commit whose editor has no row.

**Failed attempts.** Rejected: repeating the write in a form that d96856e applies again, after which conflict copies
still have different names.

**Cost.** A late record that follows an old snapshot applies on all devices, as it already did on d96856e. One more word
in a snapshot.

**Test.** `guests::edit_that_has_not_seen_the_edit_table_dropped_applies_in_its_first_record`.
