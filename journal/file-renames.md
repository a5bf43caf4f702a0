# Renames that keep history

## Problem

In a trial as a new user, a note with three versions was renamed and synchronized. `history` of the new name showed one version, and there was no `mv`.
The same gap made `rm NEW` incomplete: the contents stayed restorable under the old name.

## Options

These were compared by reasoning through the existing races. Only the third was built.

| Option | For | Against |
|---|---|---|
| Files get IDs, and paths become an attribute | An edit always follows a rename | Every stored base, summary and conflict rule is by path. `sync` would need a new state format and new proofs of its crash safety. |
| One operation that moves a tree and its versions during replay | A record of constant size | A few bytes create any number of versions, so one writer could stall all devices. `sync` on another device needs the old path's versions to tell its outdated copy from an edit. It needs new rules for each concurrent change. |
| A removal and a write, as before, plus an operation that only links the two | The current files never depend on it, so snapshots, imports and all races keep their rules. `sync` and `mv` share it. | The record lists every path and chunk location. A chunk in a closed entry must be uploaded again, which affects only small files after an `rm`. |

## Decisions that followed

- **A version belongs to one file.** After `mv a b` and a new `a`, the path `a` has versions of two files. Discarding by path would make `rm a` destroy the history of
  `b`, and `rm b` leave it. The writer therefore follows the links, and names the versions with the existing operations. It uses one operation for each tree where that has
  the same effect, because the record must fit in the 64 KiB reserve of a full bucket. The record fuzzer checks that a deletion leaves exactly the other files' versions.
- **Deletion follows only a privileged link.** Otherwise a key without the delete permission could rename a valuable file to `junk`, overwrite it, and wait for the owner's
  `rm junk`. The price is that such a key's rename leaves the old versions under the old name, as all renames did before.
- **`sync` pairs files by contents and time, and not by inode.** File systems reuse inode numbers at once, and a wrong pair lets `rm` delete another file's history.
  So a file that is renamed and edited between two passes starts a new history.
- **A queued edit follows a rename on the device, not in replay.** Replay would need a table of renames in every snapshot, for as long as any device can be offline. A device that
  finds its path absent loads the history instead. If the rename comes first in the log but the device has not seen it, the old name returns, and nothing is lost.

## Wrong guesses

The first version made `rm OLD` fail with "was renamed to NEW" if the path had nothing left to discard. The seeded model of turns found that this also stopped the
repetition of an interrupted `rm`, whose collection then never finished. That case now takes the same route as a missing path.

The fuzzer found that `DiscardVersions` keeps old links, directories and empty files while their path exists. A renamed link's target thus survived `rm` if a new file had its old
name. Such versions are now discarded one by one.

An editor followed a rename whenever it had any applied commit. A cancelled removal is one too, so a new note at a name that had been renamed long ago displaced the renamed file to a
conflict copy. The editor must now have opened or saved that file.

## Cost

Single runs of a development build on a busy machine, with 100,000 files of 100 bytes, in seconds of the client's CPU: `put` 1.7, `mv` 1.4 with 4.4 MB of records, `history` 0.6 before and 1.2 after
it, `gc --keep 1` after two renames 5.8, and `rm` 4.0.
