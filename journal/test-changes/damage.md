# Changed tests of damage and repair

| Test | Change | Reason |
|---|---|---|
| `eight_damaged_bytes_cost_a_salvage_at_most_one_entry`, `zeroed_sector_costs_a_salvage_at_most_one_entry` | The helper required that the store still has the bucket's record. It now requires that a record, if there is one, is right, that the store admits the owner, and that it refuses another key. Offsets and limits are unchanged. | A salvage no longer needs that record. |
| `log_of_release_3_is_salvaged_without_its_first_record` | No longer an expected failure. | The bug is fixed. |
