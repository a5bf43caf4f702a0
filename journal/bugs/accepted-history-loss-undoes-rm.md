# After release 0.3 has accepted a loss of history, an outdated device uploaded files that `rm` deleted

Status: fixed. Rank 2. Promises: F4, F19. It is what remains of [lost-history-page-undoes-rm](lost-history-page-undoes-rm.md).

**Found by** reading, and reproduced with archives that release 0.3 recorded.

**Symptom.** `rm` deletes a file. An `import --allow-missing` omits a history page of that compaction, and `gc --allow-missing` or
`rm --allow-missing` of release 0.3 accepts the loss. A device that has not synchronized since before the `rm` then uploaded its copy, and exited 0. No data was lost.

**Cause.** The accepting compaction has no row for the path, and its collection deletes the damaged compaction's record, which alone said whether the lost
page held history or current files.

**Why no rule can decide.** Take a device with unchanged files `F`, and two logs that release 0.3 has imported with one lost page and then collected:

1. `rm` deleted `F`, and the lost page held the summaries of `F`. The device must not upload them.
2. Nobody removed `F`, `rm` deleted other files, and the lost page held the current versions of `F`. The device has the only copy, and
   [must upload it](lost-page-removes-local-file.md).

Pages end at rows that a hash selects, so either page can hold exactly those rows. Both logs then have a complete compaction without any row of `F`, the
same kinds of closed entries, and one marker of a lost entry. Pages are appended concurrently, so the marker's sequence number does not show the page's kind. The
device's state predates both, and is the same. Any rule is therefore wrong for one of the logs.

**Failed attempts.** All were rejected by reading:

| Rule | Why it fails |
|---|---|
| An unknown base below the size of the import was removed. | That excludes a rollback by this import, but not log 2, or a rollback by an earlier import. |
| The first `gc` of 0.4 writes `LostHistorySize` if the log has a loss marker. | In log 2, `sync` then moves the only copy out of the directory. |
| `sync` lists such files in `skipped`. | That is a warning. In log 2 it leaves the only copy on one disk, where release 0.3 restored it. |

**Fix.** `sync` and `put` leave such a path as it is on both sides, and exit 1. A `put` that names the path stores it. A path is ambiguous if it is unchanged, the log lacks its base, a collection has closed that base's record, the
record is below the imported archive's size, and that part of the log has a loss marker that no compaction still reports.

**Cost.** In log 2 the user must run that `put`, also if a later release has accepted the loss of current files. A collapsed entry may have been a marker, so a device that has missed a rollback, a collection and a second import can be asked too.
A process that has such a base reads the imported entries other than packs once.

**Tests.** `tests/known-bugs/fixed/accepted-history-loss-undoes-rm.py` has log 1, and `losses::file_that_an_accepted_loss_may_have_deleted_is_stored_only_if_put_names_it` has log 2 and a rollback. Both failed without the fix.
