# `put` and `sync` of nested directories reverted edits and restored deleted files

Status: fixed. Rank 2. Promises: F4.

**Found by** an independent model-run test of the clients, with random commands on nested directories.

**Symptom.** One device ran `put ~ home` and `sync ~/notes home/notes`. After a `put` had stored changes in `notes`,
`sync` restored deleted files and reverted edits. So did a first `sync` of a directory that enclosed the source of a
`put`.

**Cause.** The put state neither read nor updated the states below its source, and a new state took no bases from
sources below its root.

**Fix.** `put` takes the bases of the nested states and marks those, and such a directory takes them back at its next
use. A new state copies the bases of the sources below it.

**Failed attempts.** Rejected: giving the outer source a state of its own, after which a rebuilt directory no longer
replaces it.

**Cost.** `put` waits for a running pass in a nested directory, and hashes each path's name if the profile has any other
state.

**Test.** `bases::put_and_sync_of_nested_directories_share_their_bases`.
