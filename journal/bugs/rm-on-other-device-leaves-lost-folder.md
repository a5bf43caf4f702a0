# `rm` leaves a folder that the ledger has lost, if the device has never opened it

Status: open. Rank 2. It is the remainder of [share-after-ledger-loss-reuses-folder-with-members](share-after-ledger-loss-reuses-folder-with-members.md).

**Symptom.** The ledger resumes from a backup that precedes a `share`. On a device that has never opened the folder, it is listed as ended, and `rm` exits 0. Its members keep their access until its term ends.

**Cause.** That device has no record of the bucket, and so does not know its primaries. It has the same state as after an import to another network that left the folder out.

**Attempt.** Refusing `rm` whenever the ledger lacks the bucket makes such a folder permanent in the second case, and with it the failure of `export`. The attachment would have to record its network.

**Test** `tests/known-bugs/2-sharing/rm-on-other-device-leaves-lost-folder.py`, an expected failure.
