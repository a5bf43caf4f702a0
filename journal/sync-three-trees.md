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
replaced it. Contents now count as already stored only from the first version that the directory has not synchronized.

## Power loss, changed copies, paths and modes

### The cost of a seed

The profile is flat: 49% kernel, about 15% signatures, and 7% a thread per opened vault. The thread, a key derivation per process and two system calls per listed file were removed. The gain was not
separated from the machine's load: a seed took 89 ms at a load average of 96 before, and 45 ms at 49 afterwards, with the additions below.

### Three seeds that remained

| Seed | Cause | Fix |
|---|---|---|
| 85829 | A pass over the directory under a mount point replaced the disk's bases. | Each file system at a mount point keeps its own. |
| 45991 | A `gc` in a full bucket had dropped the hashes of old versions for a moment. | In `gc`. |
| 99604 | It already passed after the previous section's fix. | |

Any change in the number of messages shifts what a seed does, so a fixed seed is a weak regression test. `scripts.rs` has exact schedules.

### A file that a copy lacks

"Copied, then deleted" and "not copied" can leave identical disks.

| Option | Wrong when |
|---|---|
| Download it, as before | The user deleted it. |
| Remove it from the bucket | The copy was interrupted. Every device then loses the file. |
| Decide by the directory's creation and modification times | The user saves any file in an incomplete directory. |
| **Change nothing, and name `get` and `rm`** | Never, but the user must act. |

Times still rule out a deletion in one direction: a directory that is older than a file cannot have lost it. A restored backup therefore needs no answer.

Renames were harder. A file that is renamed to a name it once had equals an old version, and would be removed as outdated. A profile can have several candidate states, such as that of
an empty mount point. Uploading the file once its source was gone, or once this device had removed the source, made idle devices upload in 3 or more of 30,000 seeds. Such a file now waits for the user too.

### Power loss

A snapshot of the directory, taken before the first unflushed change, is independent of the code under test. An undo log would need a hook per operation. Any `fsync` in the directory commits all names and
attributes, as on ext4, so the model cannot detect the flush of a wrong directory.

Only downloads had been flushed. But a user's edit that is uploaded and then reverted by a power loss is a new edit, with the old contents. Now every save of the synced tree first flushes what it describes.

| Further finding | Effect | Fix |
|---|---|---|
| The user moved a directory just after a download into it | Nothing was flushed, and the old contents won. | The nearest existing ancestor is flushed. |
| A `chmod` after the scan, or one that the quota refused | The download made the file readable again. | The mode is compared before the rename, and carried over. |
| Another device's `chmod` between the plan and the commit of an edit | The same, on all devices | The uploader stores that mode again. |
| A file became a directory just before it was renamed as a conflict copy | The whole directory got the conflict name. | The source is compared first. |
| A removal intent outlived a kill and the import of an older archive | A deleted file returned. | The user decides. |

Errors of the simulation: a rename succeeded across mounts; a change of type did not count as a removal; an `rm` was recorded against an action that a power loss later reverted; and a user's
rename onto a removed conflict copy counted as its return.

| Mutation, 300 seeds | Lost edit | Returned file | Upload without an edit | Sole editor changed | Wrong path or mode |
|---|--:|--:|--:|--:|--:|
| A save flushes nothing | 11 | 1 | 36 | | 2 |
| The user's changes are not flushed | 1 | 2 | 7 | | |
| Staged files are not flushed | 3 | | 1 | | 2 |
| The state file is not flushed | | 20 | 9 | 12 | 1 |
| Missing files of a copy are downloaded | | 10 | | | |

Seeds 0 to 99,999 pass at e9c0e77, with 291,517 power losses and 13,179 paths that the user decided. The three full runs before it had one or two failures each, and four of those five were in copies. Other seeds may
well find more there.
