# Which file a version belongs to, and what a shared folder may hold

Eighteen reports had three causes: `rm` and `mv` changed buckets before they had validated, the copy of `share` counted as private, and history was found by path.

## Decisions

**One assignment of versions to files.** `History` follows a version through the vault's renames, into the folder that was created from its directory, and through
that folder's renames. `history`, `get --version`, `rm` and `gc` use it. `gc --keep N` now counts a file's versions in both buckets together, because the folder's
collection would otherwise drop the link to versions that the vault keeps. `Catalog::follow_path` answers the same question for edits and bases, and is stricter: a removed file enters no folder.

**Directory renames by `sync`.** Recording none would make `rm` of a renamed directory name every file, which need not fit in a full bucket. So `sync` records one
if every file that the source ever had has moved. It loads the history when it both removes a directory and uploads.

**Colliding version numbers.** Renumbering at every move would change the numbers that users have noted, and those of all members at the upgrade. Giving the hidden
files other numbers would make their noted numbers restore the folder's contents. The writer of `Attach` therefore records a new offset only if the path has colliding versions. Release 0.4
ignores that operation, and drops the offset from its snapshots. Versions that 0.4 has hidden return at the folder's next `mv`.
At first the new offset of a `mv` was its record's number, so the old and new numbers of the folder overlapped, and a noted number restored an earlier version. A `mv` now adds 10^9, once.
An old number goes to the folder if it is not below the move's record, or if the vault had no such path then. One that both had is refused, and the vault's versions there get 2 × 10^9 added. The folder's log size would give shorter numbers, but needs the folder online and races with its writers.

**The copy of `share`.** A check before the append leaves a window for a suspended process, and a commit ID binds only one device. The expiry of release 0.3, which 0.4 also
applies, makes a record conditional on being the next entry. `accept` and the update of a share use it for 15 attempts, and then append without it, so that an upload cannot block them.
So do [`Attach`](bugs/share-omits-files-that-left-and-returned.md) and [the deletion of a folder](bugs/rm-deletes-folder-that-has-just-moved.md), which check the last attempt afterwards.

## Costs

None of these is measured. `share` appends one more record. If the directory changes during the copy, or the bucket was used before, it also collects the bucket before `Attach`, which lengthens the time
during which the directory must not change. `rm` of a file in an unfinished share deletes the unfinished upload, which then restarts. `accept`, and `mv` of a folder, load the vault's history.

## Limits

- A member's `gc` can drop a rename in the folder. The owner's versions from before `share` then stay under the file's earlier name.
- A directory link of 0.4 looks complete if the only other files had been removed before, so `rm` still takes their versions.

## Evidence

`shares::model` runs three users with two devices each, with writes, renames, removals, deletions, `gc`, `share`, `accept` and crashes between appends. It compares the current files and the restorable texts with a model.
On the code before the fixes, 23 of the seeds 0 to 39 failed. Their last steps were a `mv` of a folder (lost or hidden versions, and the interrupted `mv`), an `accept` at a path with history,
an `rm`, a `gc` or a `share`; not each was traced to a report. It has no `sync`, guests, imports, quotas or queued edits, which the other tests in `shares` and `renames` cover in part.
