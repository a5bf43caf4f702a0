# A member's stolen device keeps a shared folder after `devices revoke`

Status: open. Rank 1.

**Found by** a review of the documented limits of a revocation.

**Symptom.** Before its revocation, a modified program on the device makes a key of its own the member's delegate. `devices revoke` on another device exits 0, and the
revoked device still reads the folder. The member's other devices have no access.

**Cause.** A delegate may name any key as its replacement, because the primaries do not know the member's devices. They then refuse the other devices as they
refuse a former member's, so the revoking device takes the share for ended.

**Fix.** None yet. It needs the last option of [the related bug](revoked-device-uses-pending-invitation.md). A check that the new delegate is the ledger's group key
is not enough: the device can replace the group key, make that the delegate, and replace it again without passing on the earlier secret. The current group key
itself must be able to replace the delegate.

**Workaround.** Revoke a stolen device with `devices revoke NAME --use-phrase`, also as a repeat. Or the folder's owner repeats `share`.

**Test.** [An expected failure](../../tests/known-bugs/1-access/stolen-device-replaces-delegate.py).
