# Temporary read errors made a provider delete its last segment

Status: fixed. Rank 1. Promises: W2, O4, B2.

**Found by** an independent model-run test of the store.

**Symptom.** Reads returned `EIO` for a few seconds. The provider reopened its store and unlinked its last, synced segment.
On three primaries, saved entries were gone for good.

**Cause.** `is_data_unreadable` counted `EIO` as damage. The scanner replaced unreadable blocks with `0xff`, found no commit
record, and took the segment for a torn write. The index and the `identity` file had the same rule.

**Fix.** `EIO` is an error everywhere. It may select another copy (a peer's entry, index parity, the second extent table),
and never discards one. The scanner remembers the blocks that it could not read, and fails before it would report a torn
write or a gap that involves one. It continues past blocks that hold only entries.

**Failed attempts.** Retrying for a fixed time was rejected, because no duration tells a bad sector from an outage. Failing
on every unreadable block was rejected, because a bad sector in a repaired blob would prevent every start.

**Cost.** A permanently bad sector outside entries now needs the operator, who copies the file (docs/reference/runbook.md). A failed
read in a round makes the provider exit.

**Test.** `start_with_any_unreadable_block_of_the_last_segment_loses_nothing` and
`outage_of_all_reads_neither_stops_the_store_nor_discards_the_index`. Without the fix the store reports lost state, or
damage.
