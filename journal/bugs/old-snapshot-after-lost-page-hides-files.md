# After the loss of a history page, a snapshot of d96856e hides all earlier files

Status: fixed. Rank 2. Promises: F3, F4.

**Found by** reading that release for [old-gc-after-lost-page-deletes-files](old-gc-after-lost-page-deletes-files.md), and then reproduced.

**Symptom.** After such an import, a device on d96856e runs `put` 30 times. An upgraded device then lacks the files of the compaction.

**Cause.** That release replays without the compaction, and stores a snapshot of the result. Upgraded devices trusted it.

**Fix.** In an imported log, a device that starts from a snapshot of that release also loads the history. It keeps that result if the snapshot
follows the import's empty record, unless only entries outside the compaction are lost.

**Failed attempts.** None. By reading, no entry makes that release stop writing only until the next compaction.

**Cost.** Each process loads the history until an upgraded device stores a snapshot, also if entry 0 is merely collapsed. By reading, the old
device itself, `--archive` and an offline start still show that snapshot.

**Test.** `version_3::snapshot_of_release_0_2_after_a_lost_page_hides_no_file`, on a log that the released programs wrote.

**Since 0.4.** Nodes [refuse the programs of earlier releases](../release-refusal.md), so this can no longer be triggered, and its script is deleted.
