# Repaired damage became lost state at the next rebuild

Status: fixed. Rank 1. Promises: O3, O4, W5.

**Found by** an independent model-run test of the store.

**Symptom.** Each primary in turn repaired a sector across two entries. When all three later rebuilt their indexes, every
bucket halted.

**Cause.** The damaged bytes stayed in the journal, where replay found a gap without a header. Damage to old updates,
metadata and boot records likewise stayed unnoticed until a rebuild.

**Fix.** The scanner reports no gap where later records of the same segment locate an entry at every byte. Compaction removes
those bytes and records together, so the answer cannot change. The scrub, and each repair of an entry, also check whole
segments (`segment_check.rs`). A gap that no replay has seen causes the rebuild at once, while the other primaries are
intact.

**Failed attempts.** Healing the journal from the index was rejected: it would have to write every bucket's state again while
the shards change it.

**Cost.** The scrub reads each byte twice. Damage to an old update costs a rebuild and a recovery when it is found. Damage
across entries whose update is in the next segment still counts as a loss.

**Test.** `repaired_damage_across_two_entries_is_no_loss_at_a_rebuild` (without the fix: `Loss::Unknown`) and
`scrub_reports_a_damaged_old_update_before_a_rebuild_does`.
