# Changed tests of damage and repair

| Test | Change | Reason |
|---|---|---|
| `eight_damaged_bytes_cost_a_salvage_at_most_one_entry`, `zeroed_sector_costs_a_salvage_at_most_one_entry` | The helper required that the store still has the bucket's record. It now requires that a record, if there is one, is right, that the store admits the owner, and that it refuses another key. Offsets and limits are unchanged. | A salvage no longer needs that record. |
| `log_of_release_3_is_salvaged_without_its_first_record` | No longer an expected failure. | The bug is fixed. |
| `scrub_lists_each_damaged_entry_and_repair_restores_it` | A pass had to count 4 KiB for each bucket and entry. It must now count nine tenths of the journal's files. The expected entries are unchanged. | The scrub reads in physical order, and counts the bytes that it reads. |
| `scrub_pass_over_small_entries_takes_the_steps_that_its_size_predicts` | The setup syncs the journal. | The scrub reads only durable records. |
| `replay_matches_the_running_store_under_*`, `salvage_reads_the_entries_after_a_damaged_update_*` | Their functions have a parameter for footers, which these two leave off. Seeds and draws are unchanged. | Two new tests turn it on. |

## Independent check

A model that wrote none of these changes compared each with its predecessor by reading. It ran no mutations.

| Test | Verdict |
|---|---|
| The salvage helper | It no longer requires the record, by design. The bound on lost entries is unchanged, and the checks of the owner are new. |
| The log of release 3 | Stricter: it must pass. |
| The two scrub tests | The expected entries and the number of steps are as strict. The bound on counted bytes measures another quantity, so the two cannot be compared. |
| The two replay tests | Identical: with footers off, the new branch draws no random number. |
