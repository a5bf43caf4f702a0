# A deleted nested target returned after an interrupted or concurrent pass

Status: fixed. Rank 2. Promises: F4. It is what [first-sync-restores-deleted-nested-target](first-sync-restores-deleted-nested-target.md) left open.

**Found by** reading, and reproduced on real processes with SIGKILL at the first write to the put state. A model-run test found the other triggers.

**Symptom.** The user runs `put tree` and `sync tree/sub`, deletes `sub`, and runs `sync tree`. The files that the nested pass had stored return. No data is lost.
It has three triggers:

1. The nested pass is killed, or fails in an outage, at any time after it has sent its commit. Repeating it did not always help, since an idle pass updated nothing.
2. The nested pass runs while the first `put` is still uploading.
3. It runs while the commit of any `put` is in flight.

**Cause.** Only the end of a pass gave its bases to the put state. A `put` also stored its source only with its commit, so a pass before that found none.
The last save of a `put` overwrote the bases that the nested pass had stored meanwhile, because the put state is locked only during a load or save.

**Fix.** Before its first save, a nested pass stores the file `NAME.nested`, which names its log and the enclosing source (`tree/nested.rs`). It removes the file
after it has updated the put state. Every later pass of the profile first does both for each such file. It waits for the lock of a state inside its own target, and skips other locked ones. That precedes any change of the
state, so what a [moved directory](moved-nested-target-removes-unseen-file.md) downloads later never reaches the put state. The put state also gets the pending commit,
and the next pass decides it.

`put` of a directory saves a new source before its upload. It does not if that replaces a source at another path, so that a cancelled `put` of a wrong directory
still changes nothing. If another pass has written the put state since its load, a save keeps that pass's later bases, and those whose intent it has ended.

**Failed attempts.** Skipping every locked state failed 2 of 15 runs beside tests that start processes, and none of 25 alone: a child has its parent's locks until its `exec`.
Comparing only version numbers in the save failed one schedule, in which the nested pass cancels the commit of the `put`, which then stores no base at all.
These were rejected by reading:

| Option | Why it fails |
|---|---|
| Updating the put state at every save | A download saves once per batch, and each update walks the whole subtree. |
| Finding the states whose last directory had the missing path | That includes a directory that was deleted before the first `put`, which must remove nothing. |
| The mark as a row of the put state | Every pass of the profile would load the put state to look for it. |

**Cost.** A nested pass with changes loads the put state twice, and creates and removes one file durably. Every pass lists the state directory once more. The first
`put` of a directory has one more `fsync`.

A file whose download was not yet recorded when the pass was killed still counts as unseen, and is downloaded again. The deletion of the directory also deletes the staged
file that shows whether the user ever had it.

**Test.** The simulation's `deleted_nested_target_does_not_return_after_a_kill` (a kill before each disk step) and `deleted_nested_target_does_not_return_after_a_pass_beside_the_first_put`,
and `sources::deleted_target_of_an_interrupted_nested_pass_is_removed`, which failed without the fix. `sources::download_into_the_moved_target_of_an_interrupted_nested_pass_is_not_removed` checks the opposite error.
