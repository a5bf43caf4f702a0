# After a salvage that lost one page, `rm` deletes all earlier files

Status: fixed. Rank 1. Promises: F19, F20, F3, B11.

**Found by** an independent model-run test of the clients.

**Symptom.** An import omits the history page of a compaction. `get` still returns the files, but `rm` of another file,
or `gc`, exits 0 and deletes them. If the compaction's record is lost, the files are hidden. If a link lists the replaced
records, `rm` and `gc` fail permanently.

**Cause.** Replay rejected a compaction that did not load, and started at entry 0, although the records that it replaced
were deleted. It also took an import's loss marker for an ordinary deletion, and replaced the files of a snapshot by
those of an incomplete history.

**Fix.** A trusted compaction is never rejected. It loads from its remaining pages (`catalog/recovery.rs`), which a
search finds if its record is lost (`files/losses.rs`). Loading the history keeps the current files. Lost pages and loss
markers stop `rm` and `gc` before their first change, until `--allow-missing` accepts the loss with a new compaction.

A device on d96856e needed [another fix](old-gc-after-lost-page-deletes-files.md).

**Failed attempts.** Collecting without consent was rejected by reading: a later import of a better archive can restore
the entry.

**Cost.** One option. Without the compaction's record, each process repeats the search, and no start works offline, until
the next collection. Without a history page, that collection rewrites the packs that the page described.

**Test.** The tests of `losses`.
