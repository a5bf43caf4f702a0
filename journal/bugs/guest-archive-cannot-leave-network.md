# A read-only key's archive cannot be imported on another network

Status: open. Rank 4. Promises: B11, X7, P1.

**Found by** an independent model-run test of export and import.

**Symptom.** The owner imports an archive that a `--read-only` key exported on a different network. The command exits 3 and
demands the original network's genesis file.

**Cause.** `open_archive` trusts only the network that `--network` selects, which is also the destination.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/4-import/guest-archive-cannot-leave-network.py).
