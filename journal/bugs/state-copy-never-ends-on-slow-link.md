# A ledger state copy restarts indefinitely on a slow link

Status: open. Rank 3. Promises: L5.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** A replaced node receives a 7.3 MB snapshot at 1 Mbit/s. The link stays saturated, and the node keeps answering 503.

**Cause.** `send_snapshot` gives each 8 MiB chunk a fixed 30 s regardless of progress, and restarts from the first chunk after a
timeout.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-ledger/state-copy-never-ends-on-slow-link.py).
