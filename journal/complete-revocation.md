# A complete revocation

## Problem

Eleven reports showed a device, or a key that it had added, with access after `devices revoke`, or a revocation that could not finish. Most had one of two causes. In the owner's
buckets, the revocation inferred the device's grants from policies that the device itself had written. In other users' folders, a stolen device and an honest one have the same group
key, so the primaries could not tell them apart, and the revocation did not know every folder.

All options below were compared on paper. Only the chosen ones were built.

## The owner's buckets

| Option | Result |
|---|---|
| Trace each grant through the log and the replaced buckets | It was built first, and patched for imports and delegates. An import's marker still hid a key, and each search read every entry header. |
| Remove every grant | It is sound, but each revocation would end all sharing. |
| Each grant has its author's signature, and primaries check nothing | A stolen device can replay the signature of a grant that was revoked since. |
| **Each grant lists its authors, and primaries compare that with the previous policy** | Chosen. |

Version 4 of the policy has the lists. A device's policy is valid only if each grant has no authors, names that device, or is unchanged. The target of an import has no previous
policy, so the importing device adds itself. A grant without authors counts as any device's, which also covers every earlier format.

A policy can contradict itself, for example with two members of one identity. `Policy::list_grants` defines what it means. Honest devices rebuild each policy from that, and primaries refuse
authors in a policy that has anything else.

A primary may have promised an entry that another policy then makes invalid. A policy with authors must therefore have exactly the next version, so that any other one outdates it.
A policy without a version outdates nothing, so it now excuses every promised policy that has one.

## Managers and accepted folders

| Option for managers | Result |
|---|---|
| Remove every manager | A company's manager renews the bucket, so its removal can end the term. |
| The ledger records the signer of each bucket's delegation, and an import's commit copies that | It was built first. The importing device became the appointer whenever the two delegations differed at the commit, which the stolen device can arrange. |
| **The ledger lists, for each owner, which key has appointed which manager** | Chosen. A copy of the current vault's delegation adds nothing, and a manager is removed from every bucket if any of its appointers is revoked. |

A stolen device can also attach the thief's folder at a path that the user writes to. The writer of the attaching record would show that, but an import, `gc` or a forged snapshot hides it.
`accept` therefore records the folder on the ledger under the device's key, and a revocation leaves each folder that no other key has recorded.

## Folders of other users

| Option | Result |
|---|---|
| Primaries check that a new delegate is the ledger's group key | The stolen device can replace the group key on the ledger, and withhold the earlier secret. |
| Primaries ask the ledger for each delegate, and cache the answer | Reads and writes would depend on the ledger, and writers would still seal to the old key. |
| The ledger sends every revocation to every provider | Each provider would store a row for each user. |
| **The owner registers its members, and the ledger sends their group keys to the bucket's primaries** | Chosen. |

The revoking device lists its buckets on the ledger. In each, the new group key *claims* the member's grant with a policy entry, whoever the delegate is. That entry also replaces the file key.
Primaries refuse the old key as soon as they have the record. The policy stores the key's version, so a primary with an outdated record cannot help an old key back.

## Costs

- A policy with a grant has version 4, and a device record after a revocation has version 2. Release 0.4 decodes neither.
- A grant takes 72 more bytes, and 32 for each further author.
- `share`, `accept`, and an import of a bucket with members, take ledger transactions. `unshare` waits up to 2 s for one, and works without it.
- The ledger shows who is a member of which bucket.
- A member's revocation appends one record for each of its buckets, at most 1,024. A revocation also replays each replaced vault, for up to 10 s.
- The first `--with-enrolled` removes the grants, the accepted folders and most managers of release 0.4.

## What remains, by reading

- Anyone can register a user. A stranger's unavailable bucket [fails the command](bugs/revocation-skips-unavailable-invitation.md), which finishes all other buckets. A stranger who pays for 1,024 buckets keeps others from sharing with that user.
- A bucket's record keeps 16 replaced group keys, so that an admitted claim stays valid. A member that revokes more often between a primary's receipt and its peers' votes makes that receipt lapse.
- A claim counts against the bucket's entry limit. If the folder's owner has used that up, the revocation fails there, although the primaries refuse the device.
- A stolen device that switches to a replaced bucket without copying the delegation restores the manager that the owner had then.
- It can move a folder that the user has accepted to another path, like any file.
- A stolen device can still lock out the other devices with a policy's list of devices, as it can by revoking them. The revocation then fails, and needs the phrase.

## Wrong guesses

- A changed grant first got its writer as the only author. But a grant to a stolen member's delegate changes that member's grant too, and would have made the honest device its author.
- The entry of a revocation was to be exempt from the limits by the version of its list of devices. A stolen device can predict that version, but not the new group key.
