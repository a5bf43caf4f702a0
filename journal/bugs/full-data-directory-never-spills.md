# With a low `min_free_bytes`, one upload fills `data_directory` and stalls the provider

Status: open.

**Found by** an independent model-run test.

**Symptom.** With `min_free_bytes` of 8 MiB and a `data_directory` of 40 MiB, a large upload takes the last free byte. The provider stays behind beside an empty bulk disk. The other primaries save everything.

**Cause.** The journal accepts more than the free space between two checks. Neither a move nor a compaction can free space once a batch is blocked, because both need a durable journal.

**Attempt.** The free space is now also checked after an eighth of it is written and while a write is repeated, and the unsynced records may take only a quarter of it. The disk then shows as `full`, but the
report's script still fails. The probable reason is that one accepted round or copy can exceed the reserve, which is 2 MiB in that setting.

**Workaround.** Keep the default of `min_free_bytes`.

**Test.** `spill::unsynced_records_take_only_a_part_of_the_free_space` covers the attempt.
