# How bases and removals cross buckets

## Problem

Each bucket has its own sync state. In 0.4, a pass took over the bases of every bucket that had held its path, after its own corrections, and
cleared their source at its end. Eleven reports followed from that: edits reached other users by path, and bases were lost or existed twice.
Three more came from each bucket's pass deciding its removals alone.

## Decisions

**A relocation precedes the pass** (`tree/relocation.rs`). It runs the ordinary scan and corrections in the source, with that bucket's history.
It then saves the result in the destination, and clears the source. It holds one lock at a time, because two folders that use one directory
have the same lock file. It needs no marker: no file changes between its steps, and a former folder's state is checked before every pass.
A crash can leave outdated bases in the vault's state, which a folder ignores wherever it has its own.

**A moved base records its bucket** (`Base::origin`). A vault's base belongs to a folder only if `Catalog::follow_path` leads there. In a folder,
a change at or below any other base fails, and a new item there gets a base that nothing equals, so that it keeps failing after its
directory has been synchronized.

| Option | Result |
|---|---|
| Drop the other bucket's bases | Rejected: every file would be uploaded as new. |
| Fail the whole directory | Rejected: one file that was moved away before `share` would block a folder. |
| Rename the directory | Rejected: it may be the root of the transfer, and the vault would store its deleted files again. |
| Send the edits to the folder's new path | Rejected: `sync` does not follow renames without sharing either, and that path may be outside the transfer. |
| Fail each changed path | Chosen. The user moves the file, or names it in `put`. |

**Removals wait for all uploads** (`namespace/transfer.rs`). The first round stores everything but the removals whose contents the same commit
does not store. The second repeats the buckets that have any, with the failures of the others. For a bucket that failed as a whole, only a local
file with the removed one's name, or its length and time, counts. Counting all of its files would block nearly every removal during an outage.

## The model

`turns::folders` lets a laptop change directories offline, while a desktop shares, renames, removes and replaces them. Before these changes, 12 of
its first 30 seeds failed. The traces that were read show `private-files-reach-accepted-folder` or `offline-edit-reaches-other-folders-members`, and
`share-undoes-offline-removals`. A seed stops at its first failure, and none stopped at another bug. The model has no imports, backups, ignore files or
kills, so `turns::folder_cases` and the process tests cover those. With the changes, seeds 0 to 11 and 100 to 299 pass.

Its first version wrongly expected a `put` to a path that does not exist to skip unchanged files. Such a `put` stores everything.

## Costs

These were not measured.

- A relocation scans its tree twice more, and loads the vault's history. `put` also hashes the files each time.
- A transfer with shared folders scans each bucket with removals twice. `sync --watch` delays a folder's removals by at least 1 s.
- The offline edit of a file that was removed or moved away before `share` fails. Without `share` it is stored.
- The state's format has one more flag in a base. It reads all earlier states unchanged. Release 0.4 cannot read a base with that flag.

## Limits

A directory without bases is compared with the history of the vault and of the current folder, but not of a former folder. A new profile that
synchronizes an old copy of one folder to the path of another therefore uploads it.
