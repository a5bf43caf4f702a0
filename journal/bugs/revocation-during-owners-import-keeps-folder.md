# A member's revocation has no effect if the folder's owner imports meanwhile

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** The revocation exited 0, and the device read the folder's new bucket.

**Cause.** A fence refused the member's policy entry, which counted as the end of its access.

**Fix.** Only a refused read counts as that. After a refused entry, the revocation reads the policy again, and follows the successor.

**Cost.** [The design](../complete-revocation.md#costs) lists the costs.

**Test.** The report's script. No test of `cargo test` has this timing.
