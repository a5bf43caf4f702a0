# The export archive and import

## Problem

An owner must be able to leave with a 300 GB bucket, check the copy offline, and read it with nothing but the recovery
phrase. The known failure is an export that silently omits data. A damaged archive must name the damaged entry.

## Format

| Option | Result |
|---|---|
| One inclusion proof per entry | Not built. At 5 million entries a path has 23 hashes, 736 bytes, which is more than a small blob. |
| One consistency proof per page | Not built. It proves a truncated archive's prefix, but pages come from different checkpoints of a live bucket, each needs its epoch's ledger record, and success would no longer mean "complete". |
| Entries only, and one checkpoint in a trailer | Chosen. The verifier recomputes the root, so the whole log is its own proof, at 135 bytes per entry. |

A root mismatch does not say where the damage is. So each frame has a CRC-32 and a sequence number, and the blob has its
BLAKE3 hash already. The tests flip every bit, cut at every length, and drop, repeat and swap every entry of a sample
archive, and require the right entry and offset each time. A forger who repairs the checksums is caught only at the trailer.

The checkpoint was first meant to be in the header. That fails with deletion: a blob can be deleted after the export has
chosen its checkpoint, and the delete entry is then outside it. With a trailer, the export just continues to a later
checkpoint. It also lets a resumed export keep its old prefix.

A verifier must know that each omitted blob is deleted by a later entry. A map from delete entries to the runs that they
must cover needs an estimated 40 bytes per run, 200 MB for 5 million scattered deletions. A compressed bitmap of uncovered
entries needs at most 2 bytes each, at the price that `deleted_by` is only a hint.

The archive embeds the genesis file, and the exporter signs the trailer. Without that signature, reading offline would need
a trusted genesis file besides the phrase, and anyone could change `is_fresh`.

## Import

Ciphertext was bound to its bucket ID, and a restore needs a new ID.

| Option | Result |
|---|---|
| Decrypt and encrypt again | Not built. It changes blob hashes, which file metadata may name, and the SDK has no keys. |
| Bind all of an owner's buckets to the ID of index 0 | Chosen. Import copies bytes. A blob can now be replayed between one owner's buckets, but only by a writer. |

File metadata names entries by sequence number, so import keeps them, with an empty blob for each deleted entry. The protocol
has no way to ask for a position: a receipt promises inclusion only. Import therefore sends one round's worth at a time and
checks every sequence number. In the test that kills a primary during an import, the order held. A reordering would cost a
restart in a new bucket.

Write IDs encode the archive's root and the number of remaining entries. That makes a repeated import idempotent, and lets
`init --recover` skip an unfinished one without a marker entry, which would have shifted the size.

The first version could not import more than a new bucket's initial quota, 1 GiB outside test networks. No test noticed,
because test networks start with 100 GiB. Import now buys a plan that fits.

## Speed

1,500 blobs of 1 MiB, 3 providers and the client on one shared 32-core machine with a load average of 12, release build:

| Command | Time | Rate | Peak memory |
|---|---|---|---|
| `export`, 3 runs | 1.40, 0.96, 1.02 s | 1.1 to 1.6 GB/s | 73 MB |
| `dd conv=fsync` of the same size, alternately | 6.3, 5.9, 2.0 s | 0.25 to 0.8 GB/s | |
| `verify` | 0.45 s | 3.5 GB/s, from the page cache | 18 MB |
| `read --archive` | 0.02 s | | 18 MB |
| `import`, which writes 3 copies to that disk | 10.6 s | 0.15 GB/s | 99 MB |

With 128-byte blobs and a load average of 90, `export` took 0.75 s and 86 MB for 100,000 entries, and 2.7 s and 100 MB for 1
million. `verify` took 1.1 s and 17 MB for the latter. `import` took 123 s, because it waits for a round after every 1,024
entries.

With large blobs, export is as fast as the disk. Pages are verified in parallel and spread over the primaries, and a sync starts in the
background every 32 MiB. These were not measured separately. The number of pages in flight adapts from 2 to 12, because 12
pages of 1 MiB would pass the 10 s read timeout on a 10 Mbit/s link.

Import later got a handle that stores no receipts, and write IDs whose time rises, which spares the primaries a search for duplicates.
Four alternating runs of `bucketlog-bench reads` on an 8-core VM imported 16,000 and 10,900 small entries/s without the two changes, and
13,300 and 20,800 with them. The machine's speed changed between runs: large blobs, which neither change affects, went at 196, 136, 136
and 207 MB/s. Paired by that, the gain is about 25%, which these runs do not establish. The changes were not measured separately.

Import now has about 80% of the rate of ordinary appends to one bucket. The leader's profile is flat, at about 20 us per entry, since each
gets a receipt and a proof. Several rounds in flight were not tried: a new leader's window could reorder them, and a reordering costs
the whole import. A large gain needs an append that names its position and gets one answer for a batch.

## A lone primary

The first test of a restore killed the survivor right after a read of entry 2, and export then correctly reported entry 2 as
missing. A primary stores its peer's co-signature without a sync, so after SIGKILL it could prove only the previous round.
The entry is on its disk, but has one signature. Export does not offer such entries.

## Replacing a bucket that has no majority

An import names its successor in the old bucket's policy, which needs two of the old primaries. If they returned later, other devices
went on using the old bucket in silence.

| Option | Result |
|---|---|
| The importing profile retries the policy entry | Other devices write until that profile runs again. |
| Devices ask the ledger for a later bucket | It puts the ledger back on every session's path. |
| Delete the old bucket | It may hold the only copy of the writes after the export. |
| End its paid term on the ledger | A primary that lags the feed would issue receipts that no round may honor. |
| The ledger names the successor, and marks the bucket's limits | Chosen, and the only one built. Providers already store the limits and carry them through migrations. The mark stops admission only, so receipts are still honored. A fresh statement then has a reserved policy hash, and only then does a device ask the ledger. |

An import also replayed old policies, which gave revoked keys access in the meantime, and for good if the old bucket was lost. Leaving them out would
change which file records were privileged. So their keys are inverted, which the primaries need not know, and the vault reverses it.

## The data key after an import to another network

An archive without a policy entry was imported without one, so later writes still used the data key. A key that was granted on the first network after
the export could decrypt them if a provider handed them over.

| Option | Outcome |
|---|---|
| Tell the owner to run `revoke` after the import | Rejected: the default still leaks. |
| Let the vault replace the key in every imported bucket | Not built. It adds a second trigger for replacing keys. |
| **End every such import with a policy entry** | Chosen (`f66b968`). The next blob's sequence number rises by two, and a repeated import must recognize that entry. |

The data key depends on the phrase and the bucket ID, and not on the network. Two buckets that one phrase creates on two networks without an import
therefore share it. That case was not tested or changed.
