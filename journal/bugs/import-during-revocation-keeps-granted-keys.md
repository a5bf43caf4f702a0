# An import during a revocation makes it keep the device's guests

Status: fixed. Rank 1.

**Found by** an independent model-run test.

**Symptom.** The revocation exited 0 with no removed key, and the device's guest decrypted a later file.

**Cause.** It read the grants in a second step, and took the replaced bucket's last policy for them.

**Fix.** One policy entry now logs the revocation and removes the grants, so an import copies both or neither.

**Cost.** [The design](../complete-revocation.md#costs) lists the costs.

**Test.** The report's script. No test of `cargo test` has this timing.
