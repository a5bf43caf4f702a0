# A retry through `attach_bucket` reports a false fork

Status: fixed. Rank 2. Promises: R4, W4, S1.

**Found by** an independent model-run test of the SDK.

**Symptom.** An application attaches with a checkpoint that ends inside a collapsed run, and resubmits an earlier live entry. It
gets `Error::Fork` for an intact log.

**Cause.** `verify_before_run` treats the client's own missing peaks as an invalid response, and `finish_overlapping_appends`
converts every such error to `Fork`.

**Fix.** `Failure::MissingPeaks` is a failure of its own. Like a refusal, it is final only when a majority yields it, because
its answer's signatures are not checked. The operation ends with `InvalidInput`, and no provider is marked as faulty.

**Failed attempts.** None.

**Cost.** The exit code of such a read is 1 instead of 3. The retry cannot be confirmed, since the root alone links to nothing.

**Test.** `missing_peaks_are_neither_a_fork_nor_a_fault_of_the_primaries` in `crates/bucketlog-client/tests/sdk/collapse.rs`.
