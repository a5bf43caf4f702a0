# After release 0.3 has accepted a loss of history, an outdated device uploads files that `rm` deleted

Status: open, and no fix exists. Rank 2. Promises: F4, F19. It is what remains of [lost-history-page-undoes-rm](lost-history-page-undoes-rm.md).

**Found by** reading, and reproduced with archives that release 0.3 recorded.

**Symptom.** `rm` deletes a file. An `import --allow-missing` omits a history page of that compaction, and `gc --allow-missing` or
`rm --allow-missing` of release 0.3 accepts the loss. A device that has not synchronized since before the `rm` then uploads its copy, and exits 0. No data is lost.

**Cause.** The accepting compaction has no row for the path, and its collection deletes the damaged compaction's record, which alone said whether the lost
page held history or current files.

**Why no fix exists.** Take a device with unchanged files `F`, and two logs that release 0.3 has imported with one lost page and then collected:

1. `rm` deleted `F`, and the lost page held the summaries of `F`. The device must not upload them.
2. Nobody removed `F`, `rm` deleted other files, and the lost page held the current versions of `F`. The device has the only copy, and
   [must upload it](lost-page-removes-local-file.md).

Pages end at rows that a hash selects, so either page can hold exactly those rows. Both logs then have a complete compaction without any row of `F`, the
same kinds of closed entries, and one marker of a lost entry. Pages are appended concurrently, so the marker's sequence number does not show the page's kind. The
device's state predates both, and is the same. Any rule is therefore wrong for one of the logs, and uploading is the one that loses nothing.

**Failed attempts.** All were rejected by reading:

| Rule | Why it fails |
|---|---|
| An unknown base below the size of the import was removed. | That excludes a rollback by this import, but not log 2, or a rollback by an earlier import. |
| The first `gc` of 0.4 writes `LostHistorySize` if the log has a loss marker. | In log 2, `sync` then moves the only copy out of the directory. |
| `sync` lists such files in `skipped`. | That is a warning. In log 2 it leaves the only copy on one disk, where release 0.3 restored it. |

**Workaround.** Run `rm` again. That removal is in the history, so other outdated devices apply it.

**Test.** `tests/known-bugs/2-files/accepted-history-loss-undoes-rm.py`. With `CONTROL=1` it uses the archive of the same commands without the loss, and passes.
