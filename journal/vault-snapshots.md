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

| Option | Result |
|---|---|
| Compact without them, delete the records, and compact again (89434b2) | After a crash between the two, another device took its outdated directory for an edit. Keeping the summaries in the collector's state directory helped only that device. |
| A mark in the first compaction | `sync` would need a rule for a collector that never returns. Not built. |
| Move the outlines from the snapshot's record to pages of their own | Chosen. They are redundant and hold a 32-byte hash per version, so deleting them first frees more than the summaries need. It removed the second compaction and the local file. It costs one more entry per snapshot. |

## Whose links count

Links and snapshots were trusted from any writer, and only `gc` scanned the log. A granted key with modified software could thus hide
saved versions from every device until the next `gc`.

| Option | Result |
|---|---|
| Sign each link | 97 bytes and a signature check per entry. A guest could still copy the owner's link from a replaced bucket into its import. Not built. |
| Trust a guest's snapshot for its own records | It could hide its own history, which takes `--delete`. Not built. |
| Use the log's writer field | Chosen. It costs no bytes, and an import keeps one bit of it in the write ID. Every replay is now exact, so the separate verified replay of `gc` is gone. |

A bucket with one key pays nothing. A device that meets 500 autosaves of a guest downloads their 2 MB, where the guest's snapshot would take under 0.5 MB.

Looking for other ways to the same result found five, each now a test in `tests/files/guests.rs`:

- A key entry with a false sealed key for the owner. An honest guest then wrote records that the owner skipped, and `gc` deleted. Sealing is now deterministic, so each member checks all seals.
- A record that lists a key entry as its part, inside a skippable zstd frame. `gc` deleted the key with the record.
- The owner's signed `DiscardVersions`, copied from a replaced bucket.
- A write with another editor's ID and the highest index, after which that editor's saves were ignored as repeats.
- A false chunk location that precedes the true one.

## 100,000 versions

`bucketlog-bench autosave` at 100 ms, three runs each. A new device's first edit took 1.06 to 1.18 s, as it did after 3,000 versions. By count, that is ten
round trips: three to the ledger, three to a fresh head, and one each for the last entry, the snapshot with its tail, the note and the append. Guessing the tail
would save one, and download up to 300 KB in vain, which costs more on a slow link. It is not built.

The real size exposed three other costs.

| Cost | Change | Before | After |
|---|---|--:|--:|
| The history followed one link per round trip, and a link covers eight snapshots. | Each outline page lists the metadata entries of its interval. | 16.8 to 17.5 s, on 32 cores | 7.4 to 7.6 s, on 8 |
| `rm` of one note copied all 400 MB of inline versions into packs. | Only `gc` does. | Unfinished when each run was stopped at 120 s | 5.1 to 5.5 s and 5.3 MB, in runs of 107 to 115 s |
| Each snapshot looked up the chunks of every inline version. | It visits only unfinished uploads. | Not timed by itself | |

The history still needs two requests per snapshot, 64 at a time.

## Concurrent key rotation

Six devices that started `put` together after a grant each took about 130 s, on a loaded machine with a primary killed every 8 s. A key counted as shared only if
one entry carried all keys. Concurrent entries lack each other's keys, so all six repeated theirs until one happened to run alone.
Backoff would only have shortened that. Keys now count as shared if any valid entry since the last policy carried them. A snapshot lists at most five
key entries, so its writer alone adds one with all keys if needed. In the same workload of 60 s, the devices saved 582 versions instead of 4.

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
