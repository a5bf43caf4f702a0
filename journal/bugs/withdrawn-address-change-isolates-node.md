# A withdrawn address change isolates a ledger node

Status: fixed. Rank 3.

**Found by** an independent model-run test.

**Symptom.** The node never rejoins after its next restart.

**Cause.** The others replaced its address with the proposed one, and never accepted a lower version again.

**Fix.** A proposed address is tried beside the signed one, and only while it is listed.

**Cost.** [The design](../ledger-accepted-loss.md#cost) lists the costs.

**Test.** `mistyped_address_isolates_no_node`.
