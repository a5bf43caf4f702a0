# A ledger feed stalls when one batch takes over 1.5 s

Status: fixed. Rank 3. Promises: W5.

**Found by** an independent model-run test of the ledger nodes.

**Symptom.** A provider restarts 2,240 records behind, with 800 kbit/s from the ledger. Its feed never becomes current while
`/health` is 200, and appends to a new bucket on it fail once another primary stops.

**Cause.** `Feed::receive_batch` allows a fixed 1.5 s per message regardless of progress, and then requests the same 2,048 records
from the next node.

**Fix.** A node splits each batch into messages of 16 KiB, so the 1.5 s allow a link of about 100 kbit/s. That also helps
providers of earlier releases.

**Failed attempts.** None.

**Cost.** A backlog takes more messages, which the provider merges again.

**Test.** `a_feed_catches_up_over_a_slow_link`. Without the fix no batch arrives in 120 s.
