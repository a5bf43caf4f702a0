# A ledger disk that is restored over its own files counts as intact

Status: open. Rank 1. Found by an independent model-run test.

**Symptom.** After `cp -r backup/. data/` on one node, `ledger resume` exits 0 without a committed transfer. After that or `cp -a backup/. data/` on every node, the ledger starts by itself without it.

**Cause.** [The detection of copies](restored-ledger-disks-lose-records.md) needs a new file, or a change time that differs from the modification time. `cp -r` leaves neither. `cp -a` leaves the second, which
a `chmod` or `chown` without effect leaves too, so it counts only if another disk is absent or empty. In that case such a `chmod`, or a hard link, is a false alarm that needs `--accept-data-loss`.

**Not tried.** The file could store the time of its last write, for a comparison with the modification time. That would reveal `cp -r`, but not `cp -a`, and a delayed write or a clock step would be a false alarm.

**Test** `tests/known-bugs/1-ledger/ledger-disk-restored-in-place-loses-records.py`, an expected failure.
