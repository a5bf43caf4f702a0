# A ledger feed stalls when one batch takes over 1.5 s

Status: open. Rank 3. Promises: W5.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** A provider restarts 2,240 records behind, with 800 kbit/s from the ledger. Its feed never becomes current while
`/health` is 200, and appends to a new bucket on it fail once another primary stops.

**Cause.** `Feed::receive_batch` allows a fixed 1.5 s per message regardless of progress, and then requests the same 2,048 records
from the next node.

**Fix.** None has been attempted yet.

**Test.** [An expected failure](../../tests/known-bugs/3-ledger/feed-never-advances-on-slow-link.py).
