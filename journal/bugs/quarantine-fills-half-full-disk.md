# Quarantined files keep a ledger node from recovering

Status: open. Rank 3. Promises: L5.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** A bit flips in the log of a node whose data takes 70% of its disk. The new copy fills the disk, and the node answers
503 until `corrupt/` is deleted.

**Cause.** `quarantine_data` keeps all files, and `catch_up` removes them only after the copy is complete.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-ledger/quarantine-fills-half-full-disk.py).
