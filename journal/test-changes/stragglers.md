# Tests that changed with the work on slow primaries

| Test | Change | Reason |
|---|---|---|
| `many_transactions_share_few_groups_and_few_transactions_do_not_wait` | It has its former load and limits, with the former spacing of 80 µs as an explicit setting. | The default is now [4 µs](../slow-ledger-leader.md), and a new test covers that. A first version raised the load instead, which an independent model-run review found less strict. |
| `copy_with_scattered_delete_entries_hashes_few_packed_entries_for_each` | Each round of deletions also deletes a blob of 64 KiB. The limits are unchanged. | On a slow machine, a segment ended by time and had only delete entries, which stayed unpacked. Pauses of 60 ms between the rounds reproduced that, and pauses of up to 150 ms now pass. A first version lowered the limit instead, which an independent model-run review rejected. An independent model-run review found the current version as strict as before, by reading only. |
