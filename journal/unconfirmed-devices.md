# Devices wait for their primaries after an accepted loss

## Problem

After `ledger resume --accept-data-loss`, providers had 15 s to return the proofs of lost revocations. If they were later, the revoked device could pay and delete. An honest client could also copy the ledger's
outdated devices into a policy, and the restoration could not take that back. Both have one cause: the ledger inferred from a time that its devices were complete.

## Options

All were compared on paper, and only the last was built.

| Option | Result |
|---|---|
| Wait until every provider has restored | One dead or dishonest provider stops all users. |
| Require the phrase from every owner after a loss | Sound, but most owners have lost nothing, and do not keep the phrase at hand. |
| Writers compare the policy with the ledger's devices | It repairs the policy after the leak, costs a ledger call per session, and leaves the device its payments. |
| Primaries refuse entries while the policy has a replaced group key | Guests cannot repair a policy, so their writes would stop. The device keeps its payments here too. |
| **Each provider confirms its restoration, and each owner waits for its own primaries** | Chosen. |

## Rule

A provider asks the ledger every 5 s whether it has an unconfirmed loss. It then submits all of its proofs, and confirms. It confirms after the activations too, so the former primaries of a lost migration first
make the ledger wait for the later ones.

An owner's devices are *unconfirmed* until the primaries of its first bucket that is neither deleted nor replaced have confirmed: all three, or two after the 15 s. A finished revocation has a policy entry on two primaries,
which have had 2 s to store its proof, so any two include one of them. Until then:

- The ledger refuses each device from before the loss, in `resolve_key`. Clients retry, and exit 4.
- `get_confirmed_device_set` fails. Every client that copies devices or a group key into a policy, or seals a blob to one, uses that. A revocation with the phrase therefore stays unfinished, and says so.
- Such a revocation leaves the owner's key as the group key. The first version installed the new one, which a revoked device could unseal and use in other users' folders.
- A primary keeps refusing a key that its stored record lists as revoked, whatever later records say.

If two primaries never return, the owner revokes all earlier devices with the phrase. No device from before the loss has the resulting group key, so the set is confirmed without them.

The record of a revocation now goes to the owner's first eight open buckets as well, because a ledger that has lost an import or a switch waits for the primaries of another bucket than the current one.
The adoption of rules 5 sends the records of the revocations that release 0.4 has made.

## Cost

Counted from the code, not measured. One ledger query per provider every 5 s. After a loss, a provider confirms only after about 10 ms for each bucket that has ever moved to or from it, and its owners' devices cannot
pay, pair or share until then. Their reads and writes continue. The adoption of rules 5 scans the devices of all owners once.

## Outside the rule, by reading

- Both confirming primaries lack the proof, because one missed the revocation and the other lost its disk or withholds it, and the third is down.
- The ledger has lost an import, and the replaced bucket was deleted before the revocation. No bucket that the ledger knows then has a primary with the proof.
- The ledger lost the revocation before it first ran rules 5, so no proof was ever signed. The primaries still refuse the device.
- The removal of a manager is an ordinary record, which no provider restores, even if `--with-enrolled` has made it.
