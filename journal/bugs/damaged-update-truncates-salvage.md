# A damaged update on the last primary keeps later entries from a salvage

Status: fixed. Rank 3. Promises: X11, B11.

**Found by** an independent model-run test of exports, and confirmed by the script below.

**Symptom.** Two primaries are gone, and the third has multi-bit damage in one update record. The salvage ends before that update,
although the later entries are intact on the disk. It names them as missing, and needs `--allow-missing`.

**Cause.** Replay applies an update only if it continues the log. By reading, the start erases nothing: `retain_entry` keeps the
later entries until the bucket has a new checkpoint, which needs a peer. No tool reads them.

**Fix.** The start records each truncated log. A salvage [replays that bucket](../../crates/bucketlog-store/README.md#salvage-after-a-lost-record) into a temporary
index, and finds the lost update's entries by the root of the next checkpoint.

It still ends before an entry whose hash the disk has lost, with a pack, a run, or both its update and its header. The later entries' proofs need that hash.

**Failed attempts.** The first version failed its test: compaction removed the packs and runs after the truncation, since no row pointed to them.
Further seeds showed that it also removed live entries if the truncated log ended with a pack, and that the next update need not have a usable checkpoint.
Continuing the provider's own log across the update was not built, because every later replay would have to rebuild it in the same way, after any compaction.

**Cost.** The first salvage of such a bucket reads the journal twice, and is refused until that ends if it takes over 2 s.

**Test.** `salvage_reads_the_entries_after_a_damaged_update_across_restarts_and_compactions`, which also requires that the store's own log is truncated.
It passed with `STORE_TEST_SEEDS=1500`.
