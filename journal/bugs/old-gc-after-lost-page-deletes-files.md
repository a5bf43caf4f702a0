# After the loss of a history page, `gc` or `rm` of d96856e deletes intact files

Status: open. Rank 1. Promises: F3, F20.

**Found by** reading the fix of [rm-after-salvage-deletes-all-files](rm-after-salvage-deletes-all-files.md). It was then
reproduced with the released program.

**Symptom.** `import --allow-missing` omits the history page of a compaction, and `get` still returns an earlier file. A
device on d96856e runs `gc`, or `rm` of an unrelated file, which exits 0. The earlier file is then absent from `ls`, `get`
and `history` on a new, upgraded device. After `rm`, an export is smaller by the size of all its versions. After one `gc`,
it is not smaller.

**Cause.** By reading, that release rejects a compaction that does not load and replays from entry 0, although the
replaced records are deleted. Its next compaction lacks their files, and upgraded devices trust it.

**Fix.** None was attempted. Upgrade all devices before they collect in such a bucket. The file also stays if an upgraded
device runs `gc --allow-missing` first; that was run once, with an old device that had no cache.

**Test.** [An expected failure](../../tests/known-bugs/1-files/old-gc-after-lost-page-deletes-files.py).
