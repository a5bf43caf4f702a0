# Damage to the blob of an open round is forgotten

Status: fixed.

**Found by** the simulation in `crates/bucketlog-store/tests/store/recoveries.rs`, on simulated disks. It was not reproduced with real processes.

**Symptom.** The scrub found the sector, the repair ended, and the entry was unreadable once its round was saved.

**Cause.** Only an update lists an entry, and none had been written at the time of the check.

**Fix.** The store remembers each damaged vote, and checks the journal from it on when the round has ended.

**Cost.** [The design](../durable-checks.md#costs) lists the costs.

**Test.** `recoveries::damage_to_the_blob_of_an_open_round_is_repaired_after_that_round`.
