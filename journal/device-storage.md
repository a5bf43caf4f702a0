# One store for a device's state

## Problem

The client and the vault reached the file system through five modules: the client's state, the cache, the queue, the pending records
and the frames of the sync state. Each had its own checksums, locks and sync order. A browser has none of these calls, and
IndexedDB is asynchronous, so the client's synchronous `StateStore` could not be implemented there either.

## The interface

| Option | Result |
|---|---|
| Run each blocking closure inside one IndexedDB transaction, behind a file-like API | A prototype did this. It has to load the whole database for each call, and its callers acknowledged results before the commit. |
| An update with a closure that the store calls | Foreign code would run under the store's lock, and an IndexedDB transaction would call back into Rust. |
| Compare-and-set of one key, with the retry loop outside the store | Chosen. A store has six methods with plain data. It costs one more read per update, which the IndexedDB store [now avoids](browser-package.md#autosave). |
| Transactions over several keys | No caller needs one. The only candidate was "add this edit and remove its predecessor", and one key per editor makes that a single update. That also deleted the retry of a listing that raced with a removal. "Store the index, then remove the saved edit" needs only an order, because replay ignores a repeated edit. |

The first draft had one kind of key with two durabilities. Cached entries would then have needed a lock file each, and a migration of up to
256 MiB. They are a separate part of the interface instead, whose native files are those of release 0.3.

## The native store

Both candidates were built behind the interface, and both pass the conformance suite. Commit e593113b has the SQLite store: one database in WAL mode,
with `synchronous = FULL` for strict transactions.

`bucketlog-bench autosave --versions 400 --ledger-nodes 1 --link 10Gbit,0ms` ran three times for each, alternately, in a debug build. The link
has no delay, so the local storage is as large a share as it can be. The machine had 32 cores and a load average of 82 to 101, so the
times are noisy; the sync counts are from `strace` and are exact. Each time is a run's median, in ms.

| | Release 0.3's modules | Directory store | SQLite |
|---|--:|--:|--:|
| Autosave | 14.7, 14.6, 15.9 | 16.0, 20.0, 19.5 | 12.4, 16.5, 17.7 |
| A restarted device's first edit | 26, 33, 38 | 29, 43, 35 | 35, 44, 39 |
| Syncs of the device in 121 autosaves | 1,044 | 1,236 | 632 |

All three columns include one sync per autosave for a pending record, which has been deleted since.

SQLite saves 2 to 4 ms of an autosave that takes 113 ms on a real link, and loses 1 to 6 ms at each start. It saves the syncs mostly because it keeps one copy:

- After 100 commits, one flipped bit in the middle of the log of a killed process left 48 values, and no error (`tests/sqlite.rs` of that commit).
  SQLite takes a bad checksum for the end of the log. These values are receipts and unsaved edits, and release 0.3 promises that damage to one copy of the client's state loses nothing.
- A process that is suspended during a write blocks every key instead of one. This and the next point follow from SQLite's design, and were not measured.
- Receipts and cached entries would need a migration.

Two mirrored databases would double the syncs again, and need a repair protocol. The directory store stays. On a disk whose sync takes 5 ms, its 4 to 5 more syncs
cost about 25 ms per autosave, of which 10 ms precede the acknowledgement of `queue_contents`.

The guess that the new store would cost nothing against the old modules was wrong: it was 1 to 5 ms slower on the overloaded machine. Queued edits now have two copies,
which adds one sync, and each store call is its own hop to the blocking pool.

## Migration

| Data | Change |
|---|---|
| The client's state, cached entries, the device ID | None. `DiskStore` reads their files. |
| The cache's index | It is now a value, so that it can be compared and replaced. The earlier file counts until the first value is stored. |
| Queued edits of releases 0.2 and 0.3 | The first use of the queue commits each editor's last edit, still encrypted, and then removes its files. A damaged edit moves too, and keeps failing only its own path. |

`tests/files/stores.rs` of `bucketlog-vault` stops the migration before and after each commit, on profiles that those releases wrote.

## What stays outside the store

The state of `put` and `sync` keeps its own files. It is an append-only log, so a pass over 100,000 files writes only its changes, and a pass holds
its lock for its whole duration. As one value it would be rewritten at each step, and as one value per path it would need transactions over
several keys. It describes a local file system, so no platform without one needs it.

## A new cache

A vault whose cache had never been filled listed no documents, and `open_document` returned an empty document for a saved note. An editor then
turned that note into a conflict copy. A vault now records whether its catalog comes from a replay or from a stored index, and refreshes if it does not.
The index is stored even for an empty log, so that an empty bucket still opens offline.
