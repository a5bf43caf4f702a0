# A restored ledger backup from before the upgrade is not recognized as a copy

Status: open. Rank 1. Found by an independent model-run test.

**Symptom.** Every node gets a backup that was made under release 0.4. The ledger starts by itself without the later records, and records no loss.

**Cause.** Such a backup has no `raft/log/committed`, which [the detection of copies](restored-ledger-disks-lose-records.md) reads. Neither has a current disk at its upgrade.

**Not tried.** A log segment whose creation follows its modification shows `cp -a` or `tar`. A marker of the upgrade outside `data/` would show every restoration, but needs a writable configuration directory.

**Test** `tests/known-bugs/1-ledger/ledger-backup-without-commit-file-loses-records.py`, an expected failure.
