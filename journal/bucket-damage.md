# Keeping damage to one bucket, and salvage

## Problem

Any damaged journal record made a provider recover every bucket, and recovery needs one primary that has not lost state. So one
flipped bit on each of three primaries, in any bucket's record, stopped all their common buckets for good. So did starting all three
once without their volumes. The copies were intact, but a recovering primary refused reads, so nobody could export them.

## Attribution

| Option | Result |
|---|---|
| List each batch's buckets in its commit record | Covers a lost sector, but not data of version 1, and names every bucket of the batch. Not built. |
| Correct single bits from the CRC-32 | Covers one kind of damage only. Added later; see [Correction](#correction). |
| **Read the bucket from the damaged record** | Chosen. It needs no format change. |

A header has its own keyed checksum, so with a damaged body the kind and the length are still known. The body starts with a 256-bit bucket
ID. If that is a known bucket, it is the right one; if not, the known ID that agrees in 12 bytes of distinct values is. A damaged header is
recomputed from the body and confirmed by its keyed checksum. Damage that spans a header and a body, or hits the provider's metadata, still
affects every bucket.

The provider still registers a new incarnation, because the damaged bucket's forgotten votes must be refused. The other buckets keep their
ballots: an incarnation only restricts which signatures count, so a primary that remembers everything stays safe. Rewinding the feed was
the first draft. It would have applied old limits to buckets that are voting, and dropped the promise to refuse peers' old incarnations. The
feed is now replayed for the damaged buckets alone.

## Correction

Attribution left three ways in which one flipped bit reached every bucket. In a metadata or boot record it named no bucket. In a bucket's
latest checkpoint or a pack it stopped the provider for a rebuild of its index. In an anchor it lost that anchor's proofs.

| Option | Result |
|---|---|
| Write metadata, boots and anchors twice | An adjacent copy shares its sector, so it adds little beyond flipped bits. It misses checkpoints, packs and all data of version 1. Not built. |
| Take one bucket back to its previous checkpoint, without a rebuild | Needs the peaks of that checkpoint, which a collapsed run may have dropped. Not built. |
| **Locate the bit from the CRC-32** | Chosen: 25 lines, no format change, and no state is lost, so no peer is needed. |

The price is that other damage to a body passes as one flipped bit with a probability of its bit count over 2^32: 1.3 in a million for
a typical update. The provider is then that bucket's one faulty primary. Entries are not corrected, since a peer's copy is checked by its hash.

The test of every bit found an older bug. A header counted as confirmed if its first half matched, and that half contains the kind. So a flipped
bit could turn a metadata record into a commit record, whose loss was not reported. Only the keyed half confirms a header now.

## Stuck buckets

`/health` answered 200 while a bucket could not be read. Checking progress inside the state machine would have needed a timer for each lagging bucket. A task
compares the stored state of unfinished buckets every 10 s instead. A line under status 200 was rejected, because monitors read only the status.

## A volume that returns

A higher incarnation on the ledger used to mean a rollback. Now the test is the ordinary one: does the disk cover every position that a witness has seen,
in any incarnation since the disk's own? The first version failed its test, because the empty disk's heartbeats had replaced the
ledger's position. Ignoring such a position would have let an old backup pass. So an empty disk claims position 0, and the ledger keeps
the previous one.

An empty mount point among the extra directories was taken for a new disk, after which the real one was refused until it was emptied. It
is now refused at startup.

## Salvage

A flag on the ordinary read would have run through every check that salvage has to skip, and through a client that insists on its known checkpoint.
It is a separate service of 70 lines that needs only the store. Only the owner may call it, since an old copy's policy may lack a revocation.

Trusting the provider's word on who the primaries were would let a new device salvage without the ledger. That was rejected: one provider could
then forge a policy entry, which `import` would sign with the owner's key.

## Released logs

Extracting a proof for each recent entry at the release would write about 1 KB per entry. Keeping the log's index rows and updates writes nothing,
and keeps about 2% of a bucket of 60 KB blobs for 7 days. Blobs are freed at once.
