# A restart leaves deleted entries unreadable if a run has replaced the end of their pack

Status: fixed.

**Found by** the simulation in `crates/bucketlog-store/tests/store/recoveries.rs`, on simulated disks. It was not reproduced with real processes.

**Symptom.** After a plain restart, the read of a deleted entry failed, and no check reported it.

**Cause.** Replay applied a pack only if the log had reached its end. Compaction had removed the pack's last updates for a run, so the log was still shorter. The flushed rows kept pointing to removed records.

**Fix.** Replay first extends the log with the runs and packs that follow. A check of a pack also locates each of its entries that still has its own row, which repairs stores of release 0.4 from their peers.

**Cost.** The check of a pack reads the index rows of its entries. That was not measured.

**Test.** `recoveries::replay_applies_a_pack_whose_last_updates_are_collapsed`.
