# A device that is revoked between `share` and `accept` keeps its access to the folder

Status: open. Rank 1.

**Found by** a review of the documented limits of a revocation.

**Symptom.** A modified program with the revoked device's profile reads entries that the folder's owner writes after the revocation. By reading, it can also write
with the member's access, decrypt with the invitation, and [replace the delegate](stolen-device-replaces-delegate.md). `accept` ends that, unless it has done the last.

**Cause.** `share` grants the member's current group key. A revocation replaces that key in each folder that the member's vault lists, and the vault learns of a
folder only from `accept`. The folder's primaries do not follow the member's device set.

**Fix.** None yet. The bug is not inherent, but each option changes a protocol.

| Option | Obstacle |
|---|---|
| The ledger lists each identity's invitations, for the revoking device | Anyone can invite. A bounded list lets a stranger block sharing, and an unbounded one lets a stranger's unavailable buckets keep a revocation from finishing. |
| The ledger sends a member's device set to the primaries of each folder | The same stranger chooses how many records one revocation appends. |
| A secret in the invitation | The revoked device can decrypt whatever the member's devices could at the time of `share`. |
| The owner's devices compare the delegates with the ledger | It does nothing while they are offline. |
| Primaries ask the ledger for a delegate's device set, and cache the answer | The most promising. It needs a rule for ledger outages, a way for the new group key to replace the delegate that every primary judges alike, and writers that stop sealing to the old one. |

**Workaround.** The member accepts each invitation at once. The owner repeats `share`, or runs `unshare`.

**Test.** [An expected failure](../../tests/known-bugs/1-access/revoked-device-uses-pending-invitation.py).
