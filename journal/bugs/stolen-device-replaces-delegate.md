# A member's stolen device keeps a shared folder after `devices revoke`

Status: fixed. Rank 1.

**Found by** a review of the documented limits of a revocation.

**Symptom.** Before its revocation, a modified program on the device makes a key of its own the member's delegate. `devices revoke` on another device exits 0, and the
revoked device still reads the folder. The member's other devices have no access.

**Cause.** A delegate may name any key as its replacement, because the primaries do not know the member's devices. They then refuse the other devices as they
refuse a former member's, so the revoking device takes the share for ended.

**Fix.** The ledger sends a member's current group key to the folder's primaries, and that key may [claim the grant](../complete-revocation.md#folders-of-other-users) from any delegate.

**Cost.** [The design](../complete-revocation.md#costs) lists the costs.

**Test.** `devices::members::revocation_replaces_a_delegate_that_the_device_has_chosen_and_has_used_up`.
