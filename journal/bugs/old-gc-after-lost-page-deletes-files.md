# After the loss of a history page, `gc` or `rm` of d96856e deletes intact files

Status: fixed. Rank 1. Promises: F3, F20.

**Found by** reading the fix of [rm-after-salvage-deletes-all-files](rm-after-salvage-deletes-all-files.md). It was then
reproduced with the released program.

**Symptom.** `import --allow-missing` omits the history page of a compaction, and `get` still returns an earlier file. A
device on d96856e runs `gc`, or `rm` of an unrelated file, which exits 0. The earlier file is then absent from `ls`, `get`
and `history` on a new, upgraded device. After `rm`, an export is smaller by the size of all its versions. After one `gc`,
it is not smaller.

**Cause.** By reading, that release rejects a compaction that does not load and replays from entry 0, although the
replaced records are deleted. Its next compaction lacks their files, and upgraded devices trust it.

**Fix.** `import` appends an empty blob and a record that expired at it (`Vault::block_version_2_collection`). d96856e takes that for a
lost record, and exits 1 before it deletes an entry. Its `rm` still removes the named path. The next compaction by an upgraded device closes
the record. See also [old-snapshot-after-lost-page-hides-files](old-snapshot-after-lost-page-hides-files.md).

**Failed attempts.** Rejected by reading: a new compaction during the import. It would make the loss permanent, so that a better archive
could not restore the rows.

**Cost.** Two entries, and perhaps a key entry, so a longer archive then needs `--roll-back`. They follow the commit: an import that is killed in
between must be repeated, and one into a full bucket warns. An SDK program has to call the method itself.

**Test.** A script with the released program.

**Since 0.4.** Nodes [refuse the programs of earlier releases](../release-refusal.md), so this can no longer be triggered, and its script is deleted.
