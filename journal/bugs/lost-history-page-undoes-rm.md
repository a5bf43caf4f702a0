# After the loss of a history page, an outdated device uploads files that `rm` deleted

Status: open. Rank 2. Promises: F4, F19.

**Found by** an independent model-run test of the fixes.

**Symptom.** One device runs `rm` on a file that another has synchronized. `import --allow-missing` then omits the history
page of that compaction. The other device's first `sync` since the `rm` exits 0 and uploads its copy, which `get` returns.

**Cause.** By reading, only the history page holds the removal. Without it, `sync` cannot distinguish the path from one
whose version was lost, and uploads it as after a rollback. See
[lost-page-removes-local-file](lost-page-removes-local-file.md) for the opposite error.

**Fix.** None was attempted. Delete the outdated device's copies before its next `sync`.

**Test.** [An expected failure](../../tests/known-bugs/2-files/lost-history-page-undoes-rm.py).
