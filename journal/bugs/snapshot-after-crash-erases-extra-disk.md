# After a crash, a refused start on a snapshot from that run damages the extra disk

Status: open. Rank 1. Promises: O7, W2.

**Found by** a test of the fix for [same-run-snapshot-erases-extra-disk](same-run-snapshot-erases-extra-disk.md), of which it is the remainder.

**Symptom.** Three providers with extra directories are killed, start once on snapshots from that run, and exit. With their volumes back, saved entries are lost.

**Cause.** The snapshot has the latest start count, so its store opens and writes to the extra directory before the ledger's record refuses it.

**Failed attempts.** Counting the shutdown was built, and does not cover a crash. A read-only replay before the ledger's check was not built.

**Test.** [An expected failure](../../tests/known-bugs/1-store/snapshot-after-crash-erases-extra-disk.py).
