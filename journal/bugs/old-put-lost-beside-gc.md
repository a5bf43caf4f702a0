# A large `put` of d96856e exited 0 and was lost during an upgraded `gc --unfinished`

Status: fixed. Rank 1. Promises: F20, F15, F6.

**Found by** an independent test of the fix of [record-parts-leak-quota](record-parts-leak-quota.md), which caused it.

**Symptom.** The old writer's record was saved between the closure of its parts and their deletion. It reported success,
and upgraded devices ignored the record.

**Cause.** That release does not know that a closed part voids a record, so it does not repeat it.

**Fix.** Upgraded writers make their parts one byte shorter, and `gc` closes only those.

**Failed attempts.** Rejected: a mark in the write ID, which an import replaces.

**Cost.** Parts that d96856e has left stay stored. By reading, if an upgraded `gc` closes the parts of a record that has just
been saved and is killed, a `gc` by d96856e deletes them, and new devices warn of a lost record until it has compacted.

**Test.** None since 0.4, which [deletes this fix](../old-file-programs.md) because the old program can no longer run.
