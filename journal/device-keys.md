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

**In another user's bucket, a user is two ordinary grants:** the identity, and its *delegate*, which is the group key. `Policy::members` pairs
them. Devices sign there with the group key, so an enrollment changes nothing. Either key may append a policy that replaces the delegate and
changes nothing else, even if it is read-only. The revoking device does that in each accepted share.

**The stable secret** derives from the phrase, and every device keeps it, also a revoked one. It gives no access. It signs invitations and
archives, and derives the data keys of shared buckets.

**Pairing** is SPAKE2 through a mailbox on the ledger, so it needs no new service. The code has 30 bits that name the mailbox and 30 secret ones. A
wrong code ends the pairing. **A recovery key** is the phrase's entropy under Argon2id. OPAQUE would prevent offline guessing by anyone but the
company, but needs a server of ours there, and the company is the party that must not read it.

## Rejected options

| Option | Why not |
|---|---|
| Devices as grants in the policy | Each enrollment would shift sequence numbers, need two primaries of every bucket, and be rolled back by an import. The ledger needs the list anyway. |
| Certificates from the phrase | A device could not enroll another, and a revocation still needs a list that has one order. |
| A signer that differs from the entry's writer | It changes the entry format, which every proof and archive has. |
| One signing key for all devices | No device could be named, and a stolen one would race the others for the replacement. |
| An owner key for each shared folder | The device that creates the folder would own it for good. |

The ledger gives revocations one order, which settles two devices that revoke each other. The price is that an enrollment and a revocation
wait for the ledger. Reads and writes do not.

## What a revoked device has added

`--with-enrolled` must tell which device added a grant, a manager or another user's folder, although an import, a switch and a new shared folder copy them under another device's
signature. [complete-revocation.md](complete-revocation.md) has the options.

## Wrong guesses

- The first version appended a policy entry at each enrollment. That broke `append`'s numbering from 0, and failed in an outage. A device now lists itself when it first needs to.
- A blob that is encrypted during an outage was sealed to the owner key, which no device can open. It now has the group key too.
- A plain set of revoked keys could not order a revocation against an older policy entry, so each has a version.
- A read-only member that may replace its delegate could fill a bucket with policy entries. It has a budget of changes.
- An unconfirmed append that the phrase had signed could be saved after the migration, beside its retry. The migration withdraws it.
- An import on another network creates a bucket for an owner that has no device there. It now reads the phrase, which is a break.
- Fields that only the phrase could write were trusted, such as the [successor](bugs/device-names-a-missing-successor.md).

## Measurements

Three runs each with a debug build, on a local cluster with 3 ledger nodes, at a load average of 120 on 32 cores.

| Command | With 1 file | With 20,000 files |
|---|--:|--:|
| `init --recover` | 0.10 to 0.12 s | 0.18 to 0.29 s |
| `init --pair` | 0.31 to 0.36 s | 0.32 to 0.36 s |
| `devices revoke` | 2.2 s | 2.2 to 2.3 s |

`recovery-key` took 0.2 s. The simulator passed 6,000 seeds with `--devices`, and 4,000 with `--migrations` too. The cost of the device sets to the
ledger and the providers at full size is not measured.
