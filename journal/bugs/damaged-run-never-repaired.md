# A damaged run record was never repaired

Status: fixed. Rank 3. Promises: O3.

**Found by** an independent model-run test of the store.

**Symptom.** Reads of the run's entries failed for good on that provider, and each one declared a loss for a fee.

**Cause.** The later updates still fitted, so the log kept its size, with rows that pointed to compacted records which no
peer has.

**Fix.** A start with lost state writes each missing run again from its collapse entry (`run_repair.rs`).

**Failed attempts.** Restoring the run at the failing read was rejected, because that thread would race with the shard's
writes to the bucket's head.

**Cost.** Such a start reads the index rows of each lost bucket that has been collapsed. An entry that no peer supplies is
still declared at each read.

**Test.** `lost_run_is_restored_from_its_collapse_entry`, which finds no run without the fix.
