# A clean restart after a completed recovery lost live blobs

Status: fixed. Rank 1. Promises: W2, B2, O3, O4.

**Found by** an independent model-run test of the store.

**Symptom.** A provider recovered a bucket after a damaged update. Once that update's entries were collapsed and compacted, a
restart made later, live entries unreadable.

**Cause.** The updates after the lost one stayed in the journal, and compaction dropped their entries. The later run filled
the hole, so replay applied those updates and skipped the real copies.

**Fix.** A first pass (`outline.rs`) finds each update that starts below the end of an earlier record of its log. Replay
skips such earlier records. A start whose log ends before its records journals the smaller size at once, and reports the
bucket as lost even if no gap names it. The rule needs no new record kind, so it also corrects journals of earlier releases.

**Failed attempts.** A record that lists the abandoned positions was rejected, because existing journals lack it. Refusing to
apply a run across a loss was rejected, because the same run may also replace updates from before the loss.

**Cost.** Every replay reads its part of the journal twice. The format is unchanged.

**Test.** `later_run_does_not_revive_the_updates_after_a_lost_one`, which gets `DamagedEntry` without the fix, and the seeded
`replay_matches_the_running_store_under_damage_read_errors_compaction_and_rebuilds`. The seeded test found two further
faults, both fixed: compaction dropped the readable header of a deleted blob whose body was damaged, and `prove_saved_entry`
failed on a partly removed, expired log although the current log had the proof.
