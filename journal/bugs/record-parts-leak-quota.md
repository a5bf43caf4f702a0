# Parts of an unsaved large record leak quota

Status: open. Rank 3. Promises: F19, F14.

**Found by** an independent model-run test of the file commands.

**Symptom.** A `put` of 50,000 small files exceeds the quota while appending a record of over 1 MiB. The saved parts, which hold
file names and hashes, stay stored, and no command frees them.

**Cause.** `append_record` leaves its `Part` entries when the record fails, and `select_data_entries` collects only packs and
pages.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-files/record-parts-leak-quota.py).
