# Parts of an unsaved large record leaked quota

Status: fixed. Rank 3. Promises: F19, F14.

**Found by** an independent model-run test of the file commands.

**Symptom.** A `put` of 50,000 small files exceeded the quota while it appended a record of over 1 MiB. The saved parts,
which hold file names and hashes, stayed stored, and no command freed them.

**Cause.** `select_data_entries` collected only packs and pages.

**Fix.** `gc --unfinished` also closes the parts that no record lists. A later record with a closed part has no effect,
and its writer repeats it. The parts of an earlier one stay until a compaction.

**Failed attempts.** Rejected: collecting them in every `rm`, because d96856e applies a record whose parts are closed
but not yet deleted.

**Cost.** A new rule of replay, which no existing log triggers.

**Test.** `deletion::parts_of_an_unsaved_record_are_collected` and
`deletion::record_is_saved_although_its_parts_are_collected_meanwhile`.
