# Device keys

## Problem

The first device and each recovered one stored the recovery phrase, so a stolen laptop owned the vault for good. A granted key could be
revoked, but it could not pay, move the bucket, grant access or restore an archive.

## Design

**A user's identity is the owner key of the phrase.** It never changes, and it stays the account, the owner of each bucket and a recipient of
each file key. No device has its secret.

**The ledger holds each owner's `DeviceSet`:** for each device its key, its encrypted name and the key that enrolled it. A device sends ledger
transactions in the owner's name, except those that replace the account's key. The ledger sends the device keys to the primaries of all of the
owner's buckets, which treat them like the owner's. So an enrollment needs no log entry, and an import, a switch or a migration has no list to copy.

**The group key** is one Ed25519 key that all current devices share. The set stores its secret, sealed to each device and to the owner, and
the earlier secrets under it. Each revocation replaces it.

**A policy entry repeats the device keys and the group key** (`Policy::devices`). Writers seal file keys to them, and replay treats them as
deleters. In a log without a policy entry, only the owner and its devices can have written, and they use the owner key as before.

**A revocation** is one ledger transaction, and then a policy entry in each of the owner's buckets, which replaces the file key.

**In another user's bucket, a user is two ordinary grants:** the identity, and its *delegate*, which is the group key. `Policy::delegates` pairs
them. Devices sign there with the group key, so an enrollment changes nothing. Either key may append a policy that replaces the delegate and
changes nothing else, even if it is read-only. The revoking device does that in each accepted share.

**The stable secret** derives from the phrase, and every device keeps it, also a revoked one. It gives no access. It signs invitations and
archives, and derives the data keys of shared buckets.
