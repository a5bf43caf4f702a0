# Autosave in one entry, and snapshots of the catalog

## Problem

At 678d78e an autosave was a pack and a record: 2 entries and 4 round trips. A new device replayed every record, which took 225 s and
69 MB after 32,000 versions at 100 ms. `gc` deleted no record, so deleted names stayed in the log.

## One entry

The record carries a file of up to 64 KiB. The device applies its own record from memory, so a reply with the next sequence number needs
no read. That reply also proves that no policy entry came first, so the saved reply needs no policy hash, as the first design assumed.

The cost is that contents are now metadata. A compaction deletes records, so `gc` uploads the retained inline versions once more, as
packs. Loading the history at first downloaded every inline version, and `sync` loads it on each start. So a snapshot now also has the
outlines of the records since the previous one: under 150 bytes per version in the test, where a record has over 4 KiB.

`bucketlog-bench autosave --versions 3000` counted 1.03 entries and 5,007 sent bytes per autosave of 4 KiB, snapshots included, before
outlines were added. A new device received at most 293 KB until its first edit was saved.

## Another device's upload

No link covers packs that are still in flight, so each autosave beside a large upload downloaded megabytes to learn that they were not
records. A read that omits large blobs would have changed the range proof. A mark in the write ID does not survive an import. The
length does, and an inclusion proof already shows it, so its parity marks metadata. Asking for lengths first costs a round trip, so a
device does that only after it has met a large pack.

## Options for snapshots

These were compared on paper, and only the last was built.

| Option | Result |
|---|---|
| Snapshots only from `gc` | Most users never run it, so their new devices stay slow. |
| Automatic snapshots with the history | About 150 bytes per version before compression: 15 MB after 100,000 versions, uploaded repeatedly. |
| Current files only, with version 1's rules | A write could reuse the chunk of an old version, and a retirement depended on old versions. A device without them could evaluate neither, so every `gc` would make all online devices load the history. |
| The snapshot inside an autosave's record | Exactly one entry per save. But every device would download it, it would keep other files' names in an entry that lives as long as one version, and `gc` could not delete it to make room in a full bucket. |
| Current files only, with rules that need no history | Chosen. A write names its locations, a closure is unconditional, and only the deleting device checks for use. The fuzz target compares a device that started from a snapshot with one that replayed everything. |

A compaction of 100,000 files has several megabytes, and `rm` of one file must not upload that on a slow link. Pages therefore end at
rows selected by their hash. In the test with 30,000 files, deleting one replaces at most 3 pages.

## What a compaction keeps

The first design kept nothing of a deleted path. `sync` cannot then tell the old copy of a deleted file from a new file when its own
state is lost or outdated, and the file returns. So each version leaves a summary with truncated hashes of its path and contents.
Whoever holds the file key can confirm a guess against them, but cannot list them. Only devices that load the history download them.

Summaries take about 10 bytes each after compression, so a bucket that is full of short autosaves had no room for its own compaction.
`gc` then compacts without them, deletes the records, and compacts again. A crash between the two lost the summaries, so the device
now syncs them to its state directory first, and removes that file once a record points to a compaction that has them. Other devices lack them
until then, and one with an outdated directory can upload it as an edit. Closing that interval needs a mark in the first compaction, and a
rule for `sync` when the collecting device never returns. Neither is built.

## The offline queue

| Option | Result |
|---|---|
| Queue the signed entry, and rely on its write ID | Exactly once, but the ciphertext would be under a key that may have been revoked since. |
| Queue the plaintext with a base version, and update the base after each save | A crash between the two makes the next edit conflict with its predecessor. Version numbers also change their meaning after an import. |
| An editor ID and index in the write, and the hash of the opened contents as base | Chosen. Files in the queue are immutable, processes need no lock, and a repeated write is ignored. An edit that may have been sent is looked up in the history first. |

## Programs that know only version 1

With a new first byte they would take version 2 entries for foreign blobs, omit them from their links, and delete their packs in `gc`.
Each entry therefore starts with a version 1 header that names an unknown key, at 85 bytes per entry.

## Reuse of a lost pack

Reading every reused pack would make a rename of 50 GB download 50 GB. A write reads only packs from which it copies: not those of the
versions that its commit replaces or removes, and not those of an interrupted upload. A device also remembers each pack that it failed to
read, so a `put` of unchanged files repairs them.
