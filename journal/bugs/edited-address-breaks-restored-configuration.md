# An edited address makes a restored configuration unverifiable

Status: fixed. Rank 3.

**Found by** an independent model-run test.

**Symptom.** After an accepted loss, a device that missed a replacement never learns the nodes.

**Cause.** The ledger stored the file's membership, whose addresses no longer matched the signed hash.

**Fix.** Nodes prefer a signed copy, and callers keep one to report. Without one, the leader has the same keys signed again with the edited addresses.

**Cost.** [The design](../ledger-accepted-loss.md#cost) lists the costs.

**Test.** `address_that_was_edited_before_an_accepted_loss_is_published`.
