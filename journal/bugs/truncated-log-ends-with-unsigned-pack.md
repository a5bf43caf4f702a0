# A truncated log can end with a pack whose checkpoint has no signatures

Status: fixed.

**Found by** the simulation in `crates/bucketlog-store/tests/store/recoveries.rs`, on simulated disks. It was not reproduced with real processes.

**Symptom.** After a restore without one bulk disk, reading a bucket's latest checkpoint stopped the store.

**Cause.** Replay looked for missing signatures only in updates. Compaction can also pack updates that it has restored from a footer.

**Fix.** A pack without signatures takes its log back to a signed checkpoint, as an update does.

**Cost.** None.

**Test.** `recoveries::log_that_ends_with_a_pack_without_signatures_goes_back_to_a_signed_checkpoint`.
