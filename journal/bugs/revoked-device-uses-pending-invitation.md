# A device that is revoked between `share` and `accept` keeps its access to the folder

Status: fixed. Rank 1.

**Found by** a review of the documented limits of a revocation.

**Symptom.** A modified program with the revoked device's profile reads entries that the folder's owner writes after the revocation. By reading, it can also write
with the member's access, decrypt with the invitation, and [replace the delegate](stolen-device-replaces-delegate.md). `accept` ends that, unless it has done the last.

**Cause.** `share` grants the member's current group key. A revocation replaces that key in each folder that the member's vault lists, and the vault learns of a
folder only from `accept`. The folder's primaries do not follow the member's device set.

**Fix.** The owner registers each member on the ledger, so a revocation finds the folder. [The design](../complete-revocation.md#folders-of-other-users) has the options.

**Cost.** [The design](../complete-revocation.md#costs) lists the costs.

**Test.** `devices::members::revocation_covers_an_invitation_that_is_not_accepted_yet`.
