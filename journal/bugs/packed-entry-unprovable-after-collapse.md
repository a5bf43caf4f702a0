# A deleted entry before a collapsed run loses its proof

Status: fixed. Rank 4. Promises: D3.

**Found by** an independent model-run test of the store.

**Symptom.** A blob whose write ID has no time is deleted and packed with later blobs, which are then collapsed. After another
compaction and a restart, `prove` of it fails on all primaries.

**Cause.** `retain_pack` keeps only the pack's last checkpoint, which lies inside the run and whose peaks `write_run` did not
keep. `prove_entry` does not fall back to the latest checkpoint.

**Fix.** If a pack's checkpoint lies inside a run that lacks its peaks, the entry is proven in the checkpoint of the entry
after the run. That also restores the proofs in existing stores.

**Failed attempts.** None.

**Cost.** One more lookup of runs for the checkpoint of a packed entry.

**Test.** `packed_entry_before_a_run_stays_provable_after_its_dispute_checkpoints_expire`.
