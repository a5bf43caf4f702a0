# A member's 17th revocation cannot finish

Status: fixed. Rank 3.

**Found by** an independent model-run test.

**Symptom.** The revocation exited 1, also when repeated, and the remaining device could not read the folder.

**Cause.** A delegate may be replaced only 16 times between two policy entries of the owner.

**Fix.** The group key of [registered members](../complete-revocation.md#folders-of-other-users) claims the grant without that limit.

**Cost.** [The design](../complete-revocation.md#costs) lists the costs.

**Test.** `devices::members::revocation_replaces_a_delegate_that_the_device_has_chosen_and_has_used_up`.
