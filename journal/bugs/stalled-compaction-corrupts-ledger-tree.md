# 256 snapshots without a compaction leave a ledger node's state unreadable

Status: fixed. Rank 3.

**Found by** a model-run reading of lsm-tree 3.1.14.

**Symptom.** The tree does not reopen: "Unexpected length of input".

**Cause.** lsm-tree stores a level's number of runs in one byte. Nothing limited the flushes into level 0 while compaction was slow or stuck.

**Fix.** At 128 runs, a flush compacts first, or waits for the running compaction.

**Failed attempts.** None.

**Cost.** A stuck compaction then also stops snapshots, and the node refuses transactions once its log is full.

**Test.** `tree_reopens_after_more_flushes_than_a_level_can_hold_runs` fails without the fix.
