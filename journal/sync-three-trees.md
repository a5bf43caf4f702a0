# Deciding sync, put and get from three trees

## Problem

The log survived random faults, but the file layer lost and reverted edits. Every case had one of five causes.

| Cause | Example |
|---|---|
| A change of mode or time counted as an edit, and the later edit takes the name | A FAT disk rounds times, so its stale copy replaced another device's edit. |
| State was saved once per pass, under the directory's path | After SIGTERM, an unmount or a rename, downloaded files counted as new, and deleted ones returned. |
| `put` asked what the *profile* had seen, by device ID | A copied profile, or a `get` into another directory, replaced unseen versions without a copy. |
| Replacing a file trusted its fingerprint, or nothing in `get` | A second write through `mmap` changes no time, and was overwritten. |
| The first error ended the pass | One file over the quota filled the bucket and blocked all others. |

## Design

Dropbox's Nucleus stores three observed trees and derives the work from them, which makes the planner a pure function
that random tests can drive (<https://dropbox.tech/infrastructure/-testing-our-new-sync-engine>). `tree/plan.rs` does the same. Nucleus also keys
nodes by ID so that a move is one operation. That was not adopted: the log's records name paths, and a rename already uploads no contents.

### Where the synced tree lives

| Option | For | Against |
|---|---|---|
| In the directory, like `.git` | Follows every rename, mount and copy | `put DIR` and `get COPY` must give equal trees, and a source may be read-only. |
| A marker file or extended attribute with an ID | Works on NFS | A copy has the same ID. The file shows in `diff`, and FAT has no attributes. |
| **In the profile, by inode number and creation time** | Invisible, and a mount point differs from its disk | A copy has no state. |

For a copy, the history shows which files are merely old, so `gc` keeps a short hash of every version. If the version is discarded, the copy may be a
backup, and removing its file would be a loss. It is removed only if the profile has a state whose directory is gone, or was itself copied.

The first attempt copied the *latest* such state. The simulation showed that this is often the state of an empty mount point. Now each equal file takes
its base from any of them.

### `put` from changing sources

A state per directory would turn `rm -r build; make; put build` into a conflict for every file. Sources that were never a target of `get` or `sync` therefore
share one synced tree per profile. It records what was stored, not who stored it, so a copied profile diverges correctly.

### Stopping anywhere

A kill can fall between a change and its record. Comparing contents afterwards is not enough: if the user has edited or deleted the file
since, its old version returns. Each change therefore stores an intent first. The log shows whether an upload happened. A download happened if its staged file is
gone while its staging directory remains. Temporary files beside their destinations cannot show that, because users delete those.

### Writes through `mmap`

| Option | Result |
|---|---|
| Hash every file in every pass | Exact, but reads a photo library each second. |
| Trust a fingerprint only once writeback is due | Depends on `vm.dirty_expire_centisecs`. |
| **Flush a file before caching its hash** | Writeback protects the pages, so the next write updates the times. tmpfs has none, so nothing is cached there. |

`fdatasync` of a clean file still flushes the disk's cache: 1.6 ms each on the loaded development machine. More than 32 files take one `syncfs`.

### The quota

Deleting the packs of a refused file needs the delete permission, and `--watch` would spend the write allowance on it again in each pass. A large file
is instead compressed once without uploading, and only if the total exceeds the free space.

### Autosave

Two devices with `--watch` rewrite one note for 10 s. Each figure is the number of conflict copies in one run.

| Seconds between saves | 0.2 | 0.5 | 1 | 2 |
|---|--:|--:|--:|--:|
| Before | 34 | 17 | 11 | 5 |
| The planner removes the copy of an edit's base | 2 | 1 | 2 | 1 |
| That copy is looked up after the commit | 1 | 1 | 1 | 1 |

The planner cannot see a copy that is created between its plan and its commit. Keeping one copy per device was rejected, because last week's conflict is
no ancestor of today's.

## Simulation

It runs the real commands on tmpfs. A model file system would be faster than its 90 ms per seed, but nearly all of the bugs below were in
the executor. All 35 process tests passed before it first ran, and 73 of its first 1,000 seeds failed.

| Finding | Effect | Fix |
|---|---|---|
| A nested disk was unmounted between the scan and the download | The file got a base without being on the disk, and was then removed everywhere. | Mounts are checked after the staging directories exist. |
| An import dropped the base of a mount point, and with it the mount's ID | The next unmount removed its files. | The ID is stored apart from the base. |
| Intents below an unmounted disk were resolved as "absent" | Deleted files returned. | Mounts are checked first. |
| A removal that had timed out kept its intent | Another device's later removal counted as its own, and was undone. | A restored file gets a new version, which also outdates a late removal. |
| An import dropped only a `chmod` | The device lost its base, and reverted an edit. | A base also names the version that wrote its contents. |
| After an import, a base matched the first of two versions that one record gave a path | A removal took the second with it. First seen at seed 20,858. | Only the last version of a number is a base. |
| Applying a mode also reset the time of a file that had just been edited | Without change times, as on FAT, the cache hid the edit. | Only an unchanged file gets a time. |
| A copy inherited no base whose version an import had dropped, and none for an empty directory | A reverted edit, or a returned directory | Any later version with those contents serves. |
| A file was unreadable during a copy's first pass | It later counted as new. | It is marked for comparison. |
| A pack that `gc` had closed counted as lost | Idle devices uploaded. | Only `put` replaces such a pack. |
| Modes were chosen or recorded apart from the change | They did not converge, or an idle device undid a `chmod`. | Modes are merged like contents, with an intent. |

Four kinds of failure were errors of the simulation. A mount deleted the files that it should have covered. A user's change ran on an unmounted disk. Conflict names repeat after the import of an older archive. Two
devices can also create one file independently, by the same rename or by storing it again after such an import.

### Mutations

Each row removes one rule, and gives the failures among the 300 seeds that the tests run.

| Mutation | Lost edit | Returned file | Upload without an edit | Sole editor changed | No convergence |
|---|--:|--:|--:|--:|--:|
| A new time counts as an edit | | 14 | 13 | | |
| An upload names the current version as its base | 69 | | | | |
| A removal wins over an edit | 67 | | | | |
| A file that a directory replaces gets no copy | 130 | | | | |
| Remote modes are not applied | | | | | 69 |
| A file is not read again before it is replaced | 29 | | | | |
| Recent files are cached | | | 1 | | 4 |
| An upload's intent is not saved | | 1 | | 11 | |
| Recovery ignores the staging directory | | 2 | | | |
| Mounts are not checked before downloads | 2 | | 1 | | |
| Mounts are not recorded | 3 | 1 | 14 | | |
| Bases are not checked against the log | 15 | | | | |
| A copy inherits no bases | | | 14 | | 6 |
| The state belongs to the path | 12 | 19 | 60 | 17 | 5 |

## A conflict copy that is renamed over its original

Seeds 79817 and 99678 of the first 100,000 lost an edit. The renamed copy had the contents of a version after the path's base, so it counted as outdated, and `sync`
replaced it. Contents now count as already stored only from the first version that the directory has not synchronized. Both seeds and seeds 0 to 3,999 pass with that
rule. The other seeds were not repeated.
