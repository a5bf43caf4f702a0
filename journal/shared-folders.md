# Shared folders

## Problem

A grant covered the whole bucket, so a guest who was invited for one folder could read the tax return beside it. A profile had one bucket, so a user who had a
vault could not accept an invitation. The folder therefore had to become a bucket of its own. The open questions were who owns that bucket, how existing files get
there, and how one tree of paths spans several logs.

## Who owns the bucket

| Option | Result |
|---|---|
| A random owner key for each folder, sealed to the user's identity | Written first, because imports, the queue and the sync state all assume one lineage for each owner. But the creating device sees that key, so a stolen one could keep a folder for good. Each folder would also have needed its own device list. |
| **The user's identity, with indexes from 2^31** | Chosen once devices became owners in all of an identity's buckets. One ledger transaction then revokes a device everywhere. The lineage code takes a first index, and each folder has 256. |

The first indexes were random, so that two devices would not choose the same. Then only the vault could list the folders, and `audit`, `fund` and `export --salvage` would have had to replay
a vault that may be the damaged part. They are now consecutive, and one ledger query finds them. The vault's log settles which device gets an index.

## Moving existing files

| Option | Result |
|---|---|
| Attach first, and then move what the vault still has below the path | Late writes are never refused. But they are saved and invisible until some device moves them, and a late removal is lost. |
| Keep the vault's copy, and mirror it past a watermark | The same delay, and the mirror needs the history and a three-way merge with members' edits. |
| Fence the folder during the copy | An interrupted command blocks every device. |
| **Copy, and attach only if the tree's hash is unchanged** | Chosen. Replay then refuses every write below the path, and the writer repeats it in the folder's bucket. Nobody has access during the copy, so repeating it is a plain mirror. |

The cost is that a folder that changes in each of 16 rounds cannot be shared. A round after the first takes about four round trips, and the command exits 4 with nothing lost.

The history is not copied, because it has files that the owner removed before sharing. For the owner it continues: the folder's version numbers are offset by the sequence number of
the attaching record, so each number of a path names one bucket.

## Routing

`Namespace::route` selects the bucket of a path. Two kinds of local state had to survive a change of bucket.

**Queued edits.** Moving them between one queue for each bucket needed a crash-safe move in both directions, and stranded the edits of a folder that another device had left. The
device instead keeps one queue with the namespace's paths, and a folder's vault sees a part of it. The copy keeps each file's edit ID, so an open editor continues without a conflict.

**The bases of `sync` and `put`.** One merged catalog would have kept them, but the planner assumes one order of version numbers and one atomic commit. Each bucket therefore gets its own pass.
Without bases, that pass takes an outdated file for an edit and uploads a deleted one again. So the first pass in a new bucket takes the bases from the old one, and maps them by contents. The same code runs
when a folder is deleted or left, for which the catalog keeps its former attachments.

The end-to-end test found one error there. The rules for copied directories had already inferred a base for a file whose contents the vault once had, and such a base never causes a removal. The moved base now wins.

## Archives

Files beside the archive would have changed no format, but a user who copies only the archive would lose the folders. The file is instead the archives one after the other, and a table of their lengths
at the end, which a browser can stream. The table is stored twice, 8 KiB apart. The vault is exported first, so each folder that it names exists when they are listed.

## Measurements

The CLI's debug build with optimization, on a local cluster, at a load average of 73 to 109 on 32 cores. Three runs each, in seconds.

| Folder | `put` | `share` | `accept` | `unshare` |
|---|--:|--:|--:|--:|
| 10 files of 4 KiB | 0.12-0.24 | 0.42-0.46 | 0.17 | 2.2 |
| 5,000 files of 4 KiB | 0.58-1.40 | 0.53-0.74 | 0.17-0.22 | 2.2 |
| 20 files of 10 MiB | 1.7-2.4 | 1.8-2.3 | 0.11-0.17 | 2.2 |

In a load run, 11 writers on 7 devices of 3 users ran `put -` in one folder during `share`, `unshare`, two revocations, `migrate`, `export` and `import`, while a random node was killed about every 5 s. The first run found
[a bug](bugs/share-import-switches-profile.md). In four runs after its fix, fresh devices read all 6,025 saved files, and no write that started after a removal was stored.

## Wrong guesses

- A deleted bucket was expected to fail quickly. No primary answers for one, so each command waited for its whole timeout. The ledger is now asked after 0.5 s.
- A member who leaves was expected to need no further record. It cannot remove its own grant, so a device that is revoked later would keep its access. Revocations therefore cover the former attachments too.
- A new device was expected to get each folder's keys through the user's group key. The first device on a network has no such key in any folder yet, so its enrollment and `import` now add it.
- A transfer's own root can become shared during its first pass. That was first handled like a shared subdirectory, which failed for a single file.

## Not built

- A payer is not charged without its consent, so a company-paid folder takes a request. A ledger allowance for each user would remove that step.
