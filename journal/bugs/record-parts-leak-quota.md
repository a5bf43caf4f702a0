# Parts of an unsaved large record leaked quota

Status: fixed. Rank 3. Promises: F19, F14.

**Found by** an independent model-run test of the file commands.

**Symptom.** A `put` of 50,000 small files exceeded the quota while it appended a record of over 1 MiB. The saved parts,
which hold file names and hashes, stayed stored, and no command freed them.

**Cause.** `select_data_entries` collected only packs and pages.

**Fix.** `gc --unfinished` also closes the parts that no record lists. A later record with a closed part has no effect,
and its writer repeats it. The parts of an earlier one stay until a compaction.

**Failed attempts.** The first version also closed the parts of d96856e; see
[old-put-lost-beside-gc](old-put-lost-beside-gc.md).

**Cost.** A new rule of replay, which no existing log triggers. Parts that earlier releases have left stay stored.

**Test.** `deletion::parts_of_an_unsaved_record_are_collected` and
`deletion::record_is_saved_although_its_parts_are_collected_meanwhile`. The original reproduction no longer has its
trigger, because `put` now stores the 16,500 files that fit. It still exceeds its limit of 512 KiB, with 550,349 bytes,
which is about the size of the reserve and those files' summaries. With the ledger paused, so that `put` cannot ask for
the free space, it passes.
